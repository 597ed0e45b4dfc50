using System.Text.Json;
using System.Text.Json.Serialization;

namespace Wildgate;

/// <summary>A record to save. Its data is encoded at construction, and integers are exact.</summary>
public sealed record LogRecord
{
    /// <summary><paramref name="options"/> encodes <paramref name="data"/>. The default is <see cref="JsonSerializerOptions.Web"/>.</summary>
    /// <exception cref="ArgumentException">A string in <paramref name="data"/> has an unpaired surrogate.</exception>
    public LogRecord(string kind, object? data, string? key = null, JsonSerializerOptions? options = null)
    {
        Kind = kind;
        Key = key;
        Data = JsonSerializer.SerializeToElement(data, Json.GetDataOptions(options));
    }

    public string Kind { get; init; }

    public string? Key { get; init; }

    public JsonElement Data { get; }

    /// <summary><see cref="WildgateClient.SubmitDrawAsync"/> sets it.</summary>
    public DrawRequest? Draw { get; init; }
}

public sealed record SavedRecord(long Position, long Height, string Kind, JsonElement Data, string? Key = null, DrawRequest? Draw = null)
{
    /// <summary>Decodes <see cref="Data"/>, by default with <see cref="JsonSerializerOptions.Web"/>.</summary>
    /// <exception cref="JsonException">The data is null, or does not match <typeparamref name="T"/>.</exception>
    public T ParseData<T>(JsonSerializerOptions? options = null) =>
        Data.Deserialize<T>(Json.GetDataOptions(options))
        ?? throw new JsonException($"the data at position {Position} is null; expected {typeof(T).Name}");
}

public sealed record Receipt(long FirstPosition, int RecordCount, long Height);

public enum DrawType
{
    Shuffle,
    Integers,
    Weighted,
}

/// <summary>What a draw produces. Use one of the <c>Create</c> methods.</summary>
public record DrawParameters
{
    public required DrawType Type { get; init; }

    public long? Size { get; init; }

    public long? Min { get; init; }

    public long? Max { get; init; }

    public IReadOnlyList<ulong>? Weights { get; init; }

    public required int Count { get; init; }

    /// <summary><paramref name="count"/> distinct values from 0 to <paramref name="size"/> - 1.</summary>
    public static DrawParameters CreateShuffle(long size, int count) => new() { Type = DrawType.Shuffle, Size = size, Count = count };

    /// <summary><paramref name="count"/> independent values from <paramref name="min"/> to <paramref name="max"/>, both inclusive.</summary>
    public static DrawParameters CreateIntegers(long min, long max, int count) => new() { Type = DrawType.Integers, Min = min, Max = max, Count = count };

    /// <summary><paramref name="count"/> independent indexes into <paramref name="weights"/>, each with a probability in proportion to its weight.</summary>
    public static DrawParameters CreateWeighted(IEnumerable<ulong> weights, int count) => new() { Type = DrawType.Weighted, Weights = [.. weights], Count = count };
}

/// <summary>The <c>draw</c> field of a record.</summary>
public sealed record DrawRequest : DrawParameters
{
    public DrawRequest()
    {
    }

    [System.Diagnostics.CodeAnalysis.SetsRequiredMembers]
    public DrawRequest(string id, long round, DrawParameters parameters)
        : base(parameters) => (Id, Round) = (id, checked((ulong)round));

    [JsonPropertyOrder(-1)]
    public required string Id { get; init; }

    /// <summary>A writer may name any unsigned round, even one that is never due.</summary>
    [JsonPropertyOrder(-1)]
    public required ulong Round { get; init; }
}

public enum DrawStatus
{
    Pending,
    Ready,
}

/// <summary>A draw, whose outcome is null while it is pending.</summary>
public sealed record Draw(
    long Position, DrawStatus Status, ulong Round, IReadOnlyList<long>? Outcome, long? BeaconHeight, bool Late, bool Forced, bool LateUnproven = false);

public sealed record ReadyDraw(long Position, long Round, IReadOnlyList<long> Outcome, long BeaconHeight, bool Late, bool Forced, bool LateUnproven);
