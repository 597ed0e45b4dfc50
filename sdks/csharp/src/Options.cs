namespace Wildgate;

public sealed record ClientOptions
{
    /// <summary>The write token of a gateway that is not on loopback.</summary>
    public string? Token { get; init; }

    /// <summary>How long each call retries through overload, restarts and lost connections. The default is 120 s.</summary>
    public TimeSpan Timeout { get; init; } = Retry.DefaultTimeout;

    /// <summary>With the <c>instance_id</c> of <c>network.json</c>, any other network at the URL refuses the client.</summary>
    public string? InstanceId { get; init; }

    /// <summary>The gateways of the same network on which the client retries when the URL fails.</summary>
    public IReadOnlyList<string> GatewayUrls { get; init; } = [];

    /// <summary><see cref="Fault.Client"/> selects the requests of the clients with this name.</summary>
    public string? Name { get; init; }
}

public sealed record WriteOptions
{
    /// <summary>Set it if the call itself may be repeated, such as after a crash or a cancellation. The default is random.</summary>
    public string? IdempotencyKey { get; init; }

    /// <summary>Set it if another client has already sent these records, with a draw, and got no result.</summary>
    public bool AllowLate { get; init; }

    /// <summary>Tells the findings which calls are one write, or its lookups.</summary>
    public string? Operation { get; init; }
}

public sealed record DrawOptions
{
    /// <summary>A repeated call with the same key returns the position of the first draw. The default is random.</summary>
    public string? IdempotencyKey { get; init; }

    /// <summary>The round of an earlier call with an unknown outcome. The draw keeps its outcome, and is late if that round is due.</summary>
    public long? Round { get; init; }

    /// <summary>Gets each round that the call selects, before it is sent. Store it, and pass it as <see cref="Round"/> after a crash.</summary>
    public Func<long, CancellationToken, Task>? OnRound { get; init; }

    /// <summary>Tells the findings which calls are one draw, or its lookups.</summary>
    public string? Operation { get; init; }
}

/// <summary>Selects the records from a position on that pass every filter that is set.</summary>
public record RecordFilter
{
    /// <summary>The default is 0, or the last record in descending order.</summary>
    public long? FromPosition { get; init; }

    public string? Key { get; init; }

    public string? KeyPrefix { get; init; }

    public string? Kind { get; init; }
}

public enum ReadOrder
{
    Asc,

    /// <summary>The newest first, down to position 0.</summary>
    Desc,
}

public sealed record ReadOptions : RecordFilter
{
    public ReadOrder Order { get; init; }

    /// <summary>Tells the findings that this read looks up the write or draw with that operation.</summary>
    public string? Operation { get; init; }
}

public enum BeaconMode
{
    Periodic,
    OnDemand,
}

/// <summary>The options of <c>wildgate up</c> with the same names.</summary>
public sealed record NetworkOptions
{
    /// <summary>A file or a preset.</summary>
    public string? Scenario { get; init; }

    public int? Validators { get; init; }

    public int? Hostile { get; init; }

    public ulong? Seed { get; init; }

    public BeaconMode? BeaconMode { get; init; }

    public bool AllowForcedDraws { get; init; }

    /// <summary>The limit of the data directory, such as "10GB". The oldest history is removed beyond it.</summary>
    public string? Retain { get; init; }

    /// <summary>The default is a temporary directory, which is removed when the network ends.</summary>
    public string? DataDirectory { get; init; }

    /// <summary>A file from <see cref="WildgateNetwork.SaveSnapshotAsync"/>, or the directory of a stopped network, to start from.</summary>
    public string? From { get; init; }

    /// <summary>The limit of the wait until the network is ready. The default is 120 s.</summary>
    public TimeSpan Timeout { get; init; } = Retry.DefaultTimeout;

    /// <summary>Gets each warning of <c>wildgate up</c>. The default writes it to the standard error.</summary>
    public Action<string> OnWarning { get; init; } = warning => Console.Error.WriteLine($"wildgate: warning: {warning}");

    internal IEnumerable<string> FormatArguments()
    {
        (string Name, object? Value)[] options =
        [
            ("data-dir", DataDirectory), ("scenario", Scenario), ("validators", Validators), ("hostile", Hostile), ("seed", Seed), ("from", From), ("retain", Retain),
            ("beacon-mode", BeaconMode is { } mode ? System.Text.Json.JsonNamingPolicy.SnakeCaseLower.ConvertName(mode.ToString()) : null),
        ];
        string?[] flags = [DataDirectory is null ? "--temporary" : null, AllowForcedDraws ? "--allow-forced-draws" : null];
        return options.Where(option => option.Value is not null).Select(option => $"--{option.Name}={option.Value}").Concat(flags.OfType<string>());
    }
}
