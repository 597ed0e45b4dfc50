using System.Text.Json;
using System.Text.Json.Serialization;

namespace Wildgate;

public enum FaultType
{
    Hostile,
    Crash,
    Pause,
    Partition,
    Delay,
    GatewayCrash,
    BeaconStall,
    BeaconDelay,
    BeaconDrift,
    BeaconEquivocation,
    LoseResponse,
    RefuseWrite,
    HoldWrite,
    BreakStream,
    WithholdRound,
    LeakRound,
    ExpireRound,
    RefuseRead,
    ShortenPage,
    SplitEvent,
    DropRequest,
    SaveLate,
    DelayReceipt,
    TruncateResponse,
    StallStream,
    LagReads,
}

public enum Behavior
{
    Silent,
    StallLeader,
    SlowLeader,
    Censor,
    Equivocate,
    DiscardParent,
    WithholdData,
    WithholdCertificate,
    InvalidSignatures,
    TimeoutFlood,
    OmitBeacon,
    ForgeBeacon,
    ForgeRecords,
    LieToClients,
    GrindSchedule,
    FloodCertificates,
    HideBlock,
    SplitViews,
    RaiseDeadlines,
    ForgeCheckpoints,
    FaultyRelay,
}

public enum DiskMode
{
    Keep,
    Wipe,
    Rollback,
}

[JsonConverter(typeof(Converter))]
public sealed class ValidatorSelector
{
    private readonly object value;

    private ValidatorSelector(object value) => this.value = value;

    public static ValidatorSelector Leader { get; } = new("leader");

    public static ValidatorSelector All { get; } = new("all");

    public static ValidatorSelector FromIndexes(params IEnumerable<int> indexes) => new(indexes.ToArray());

    /// <summary>A seeded choice of honest validators.</summary>
    public static ValidatorSelector FromCount(int count) => new(new { count });

    private sealed class Converter : JsonConverter<ValidatorSelector>
    {
        public override ValidatorSelector Read(ref Utf8JsonReader reader, Type typeToConvert, JsonSerializerOptions options) => new(JsonElement.ParseValue(ref reader));

        public override void Write(Utf8JsonWriter writer, ValidatorSelector value, JsonSerializerOptions options) => JsonSerializer.Serialize(writer, value.value, options);
    }
}

/// <summary>A fault of docs/reference/scenarios.md#faulttype. Durations are rounded to milliseconds. The network refuses a field of another fault type.</summary>
public sealed record Fault(FaultType Type)
{
    public ValidatorSelector? Validators { get; init; }

    public IReadOnlyList<int>? Operators { get; init; }

    public IReadOnlyList<int>? Gateways { get; init; }

    [JsonConverter(typeof(DurationConverter))]
    public TimeSpan? Duration { get; init; }

    public IReadOnlyList<Behavior>? Behaviors { get; init; }

    public string? CensoredKey { get; init; }

    public DiskMode? Disk { get; init; }

    public bool? OneWay { get; init; }

    [JsonConverter(typeof(DurationConverter))]
    public TimeSpan? Delay { get; init; }

    [JsonConverter(typeof(DurationConverter))]
    public TimeSpan? Jitter { get; init; }

    public bool? ReleaseBacklog { get; init; }

    [JsonConverter(typeof(DurationConverter))]
    public TimeSpan? Offset { get; init; }

    public double? DriftMsPerS { get; init; }

    public bool? Colluding { get; init; }

    public string? Kind { get; init; }

    public string? Key { get; init; }

    public string? Client { get; init; }

    public long? Skip { get; init; }

    public long? Count { get; init; }

    public double? Probability { get; init; }

    public bool? HasDraw { get; init; }

    public bool? PerKey { get; init; }

    public bool? OncePerKind { get; init; }

    public bool? Optional { get; init; }

    public string? Mode { get; init; }

    [JsonConverter(typeof(DurationConverter))]
    public TimeSpan? RetryWindow { get; init; }

    public int? Status { get; init; }

    [JsonConverter(typeof(DurationConverter))]
    public TimeSpan? RetryAfter { get; init; }

    public int? Limit { get; init; }

    public long? AfterEvents { get; init; }

    public bool? WaitForEvent { get; init; }

    private sealed class DurationConverter : JsonConverter<TimeSpan>
    {
        public override TimeSpan Read(ref Utf8JsonReader reader, Type typeToConvert, JsonSerializerOptions options) =>
            throw new NotSupportedException("a Fault is only sent; FaultRecord.Fault has the JSON of a received one");

        public override void Write(Utf8JsonWriter writer, TimeSpan value, JsonSerializerOptions options) =>
            writer.WriteStringValue(FormattableString.Invariant($"{(long)Math.Round(value.TotalMilliseconds)}ms"));
    }
}

/// <summary><c>Key</c> and <c>Kind</c> are those of a write's first selected record, or of a read's filter.</summary>
public sealed record SelectedRequest(
    long TimeUnixMs, string? Key = null, string? Kind = null, string? IdempotencyKey = null, long? Position = null, string? Test = null);

/// <summary>A fault that has started. <c>Targets</c> are the indexes that its selector chose.</summary>
public sealed record FaultRecord(long Id, JsonElement Fault, IReadOnlyList<int> Targets, long StartUnixMs, long? EndUnixMs = null, long? RequestCount = null)
{
    public bool IsDiskChangeDeferred { get; init; }

    public IReadOnlyList<SelectedRequest> SelectedRequests { get; init; } = [];
}
