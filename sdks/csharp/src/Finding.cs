using System.Text.Json;

namespace Wildgate;

/// <summary>A defect of an app that the network has seen in its requests.</summary>
public sealed record Finding
{
    /// <summary>A name of docs/guides/findings.md, such as <c>duplicate_write</c>.</summary>
    public required string Name { get; init; }

    public required IReadOnlyList<long> Positions { get; init; }

    /// <summary>What happened, and one sentence on the fix.</summary>
    public required string Detail { get; init; }

    /// <summary>The description of the fault that provoked it.</summary>
    public string? Fault { get; init; }

    public string? Key { get; init; }

    public string? Kind { get; init; }

    public string? IdempotencyKey { get; init; }

    public long? TimeUnixMs { get; init; }

    /// <summary>The text of its first three records, each cut to 1,000 bytes.</summary>
    public IReadOnlyList<string> Records { get; init; } = [];

    public string? Test { get; init; }

    /// <summary>What the trace does not show about a suspected finding; null for a proven one.</summary>
    public string? OpenFact { get; init; }

    /// <summary>The trace entries of its requests.</summary>
    public IReadOnlyList<JsonElement> Requests { get; init; } = [];
}
