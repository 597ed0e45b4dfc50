using System.Text.Json;

namespace Wildgate;

/// <summary>A running network and the control of its faults. Disposing it stops only a network from <see cref="StartAsync"/>.</summary>
public sealed class WildgateNetwork : IAsyncDisposable
{
    private readonly NetworkDescriptor initialDescriptor;
    private readonly string? dataDirectory;
    private readonly Supervisor? supervisor;
    private readonly ControlClient control;

    private WildgateNetwork(NetworkDescriptor descriptor, string? dataDirectory, Supervisor? supervisor = null)
    {
        (initialDescriptor, this.dataDirectory, this.supervisor) = (descriptor, dataDirectory, supervisor);
        control = new(descriptor);
        Client = CreateClient();
    }

    public WildgateClient Client { get; }

    public string DataDirectory => dataDirectory ?? throw new WildgateException($"the network at {control.Url} has no data directory on this machine");

    /// <summary>Starts a network that ends with <see cref="DisposeAsync"/> or with this process, whichever comes first.</summary>
    public static async Task<WildgateNetwork> StartAsync(NetworkOptions? options = null, CancellationToken cancellationToken = default)
    {
        options ??= new();
        var supervisor = new Supervisor(options);
        try
        {
            var descriptor = await supervisor.WaitUntilReadyAsync(options.Timeout, cancellationToken).ConfigureAwait(false);
            return new(descriptor, options.DataDirectory is { } directory ? Path.GetFullPath(directory) : descriptor.DataDir, supervisor);
        }
        catch
        {
            await supervisor.StopAsync().ConfigureAwait(false);
            throw;
        }
    }

    /// <summary>Attaches to the network in <paramref name="dataDirectory"/>, <c>WILDGATE_DATA_DIR</c> or <c>.wildgate</c>.</summary>
    public static async Task<WildgateNetwork> AttachAsync(string? dataDirectory = null, CancellationToken cancellationToken = default)
    {
        var path = Path.GetFullPath(dataDirectory ?? Variables.DataDirectory ?? ".wildgate");
        var descriptor = await NetworkDescriptor.ReadFileAsync(path, cancellationToken).ConfigureAwait(false);
        // The directory that `wildgate init` writes for clients has no settings and no supervisor.
        if (File.Exists(Path.Combine(path, "settings.json")))
        {
            descriptor.CheckDirectory(path);
            // A supervisor that was killed has not updated the file.
            await new ControlClient(descriptor).SelectMachineAsync(cancellationToken).ConfigureAwait(false);
        }
        return new(await FollowMajorityAsync(descriptor, cancellationToken).ConfigureAwait(false), path);
    }

    /// <summary>
    /// Connects to a network with no shared directory, and waits for it to start. <paramref name="gatewayUrl"/> is the gateway's address if
    /// its port is published under another number. The defaults are <c>WILDGATE_CONTROL_URL</c>, <c>WILDGATE_CONTROL_TOKEN</c> and <c>WILDGATE_URL</c>.
    /// </summary>
    public static async Task<WildgateNetwork> ConnectAsync(
        string? controlUrl = null, string? token = null, string? gatewayUrl = null, TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        (controlUrl, token) = (controlUrl ?? Variables.ControlUrl, token ?? Variables.ControlToken);
        if (controlUrl is null || token is null)
        {
            throw new WildgateException("pass controlUrl and token, or set WILDGATE_CONTROL_URL and WILDGATE_CONTROL_TOKEN");
        }
        using var endpoint = new Endpoint(controlUrl, token, null);
        var descriptor = await Retry.RepeatRequestAsync(
            attemptTimeout => endpoint.RequestJsonAsync<NetworkDescriptor>(new(HttpMethod.Get, "/v1/descriptor"), attemptTimeout, cancellationToken),
            new(timeout ?? Retry.DefaultTimeout), $"GET {endpoint.Url}/v1/descriptor", cancellationToken).ConfigureAwait(false);
        descriptor = await FollowMajorityAsync(descriptor, cancellationToken).ConfigureAwait(false);
        // Inside `wildgate run`, the variable names the gateway of that run.
        gatewayUrl ??= Variables.IsInsideRun ? null : Variables.Url;
        descriptor = descriptor with { GatewayUrl = gatewayUrl?.TrimEnd('/') ?? descriptor.GatewayUrl };
        await GatewayAddress.CheckAddressAsync(descriptor, cancellationToken).ConfigureAwait(false);
        return new(descriptor, null);
    }

    /// <summary>The network of the enclosing <c>wildgate run</c> or of <c>WILDGATE_CONTROL_URL</c>, or else a new one.</summary>
    public static Task<WildgateNetwork> AttachOrStartAsync(NetworkOptions? options = null, CancellationToken cancellationToken = default) =>
        Variables.IsInsideRun ? AttachAsync(null, cancellationToken)
        : Variables.ControlUrl is not null ? ConnectAsync(cancellationToken: cancellationToken)
        : StartAsync(options, cancellationToken);

    /// <summary>Another client of this network, with its own <see cref="ClientOptions.Name"/> and timeout. The caller disposes it.</summary>
    public WildgateClient CreateClient(string? name = null, TimeSpan? timeout = null) => new(initialDescriptor.GatewayUrl, new()
    {
        Token = initialDescriptor.WriteToken ?? Variables.WriteToken,
        InstanceId = initialDescriptor.InstanceId,
        // If the first gateway's port is mapped, the other addresses are not reachable either.
        GatewayUrls = initialDescriptor.GatewayUrls.Contains(initialDescriptor.GatewayUrl) ? initialDescriptor.GatewayUrls : [],
        Name = name,
        Timeout = timeout ?? Retry.DefaultTimeout,
    });

    public ValueTask DisposeAsync()
    {
        Client.Dispose();
        return new(supervisor?.StopAsync() ?? Task.CompletedTask);
    }

    public override string ToString() => initialDescriptor.ToString();

    public async Task<NetworkDescriptor> ReadDescriptorAsync(CancellationToken cancellationToken = default) => dataDirectory is null
        ? await control.SelectMachineAsync(cancellationToken).ConfigureAwait(false) with { GatewayUrl = initialDescriptor.GatewayUrl }
        : await NetworkDescriptor.ReadFileAsync(dataDirectory, cancellationToken).ConfigureAwait(false);

    /// <summary>Returns the fault's id once it is in force. Throws <see cref="UnconfirmedFaultException"/> if a machine may lack it.</summary>
    public async Task<long> StartFaultAsync(Fault fault, CancellationToken cancellationToken = default) =>
        await ChangeFaultsAsync(new(HttpMethod.Post, "/v1/faults", Json.Encode(fault)), cancellationToken).ConfigureAwait(false)
            ?? throw new WildgateException("the control API returned no fault id");

    /// <summary>Does nothing if the fault has already ended.</summary>
    public async Task EndFaultAsync(long faultId, CancellationToken cancellationToken = default)
    {
        try
        {
            await ChangeFaultsAsync(new(HttpMethod.Delete, $"/v1/faults/{faultId}"), cancellationToken).ConfigureAwait(false);
        }
        catch (ApiException error) when (error.Status == 404)
        {
        }
    }

    /// <summary>Ends all faults and cancels the scheduled ones.</summary>
    public Task HealFaultsAsync(CancellationToken cancellationToken = default) =>
        ChangeFaultsAsync(new(HttpMethod.Delete, "/v1/faults"), cancellationToken);

    /// <summary>Keeps a fault in force until the result is disposed, as by <c>await using</c>. A canceled call ends its fault before it throws.</summary>
    public async Task<IAsyncDisposable> InjectFaultAsync(Fault fault, CancellationToken cancellationToken = default)
    {
        cancellationToken.ThrowIfCancellationRequested();
        long faultId;
        try
        {
            // Only the response has the id that ends the fault, so the request is not canceled.
            faultId = await StartFaultAsync(fault, CancellationToken.None).ConfigureAwait(false);
        }
        catch (UnconfirmedFaultException error) when (error.FaultId is { } unconfirmedId)
        {
            await control.ChangeFaultsAsync<FaultChange>(new(HttpMethod.Delete, $"/v1/faults/{unconfirmedId}"), CancellationToken.None).ConfigureAwait(false);
            throw;
        }
        if (cancellationToken.IsCancellationRequested)
        {
            await EndFaultAsync(faultId, CancellationToken.None).ConfigureAwait(false);
            throw new OperationCanceledException(cancellationToken);
        }
        return new FaultScope(this, faultId);
    }

    /// <summary>The faults in force, and those that ended at or after <paramref name="since"/>.</summary>
    public async Task<IReadOnlyList<FaultRecord>> ListFaultsAsync(DateTimeOffset? since = null, CancellationToken cancellationToken = default)
    {
        var response = await control.RequestJsonAsync<FaultList>(new(HttpMethod.Get, since is null ? "/v1/faults" : "/v1/timeline"), cancellationToken).ConfigureAwait(false);
        return [.. response.Faults.Where(fault => !(fault.EndUnixMs < since?.ToUnixTimeMilliseconds()))];
    }

    /// <summary>The app's proven defects so far: all, or those on a record key, where a trailing <c>*</c> matches a prefix.</summary>
    /// <exception cref="WildgateException">There is none, but a request could not be checked.</exception>
    public Task<IReadOnlyList<Finding>> ListFindingsAsync(string? key = null, CancellationToken cancellationToken = default) =>
        SelectFindingsAsync(response => response.Findings, key, cancellationToken);

    /// <summary>Like <see cref="ListFindingsAsync"/>, for the findings that depend on their <see cref="Finding.OpenFact"/>.</summary>
    public Task<IReadOnlyList<Finding>> ListSuspectedFindingsAsync(string? key = null, CancellationToken cancellationToken = default) =>
        SelectFindingsAsync(response => response.SuspectedFindings, key, cancellationToken);

    /// <summary>Releases the next round of a network with <see cref="BeaconMode.OnDemand"/>, and returns it.</summary>
    public async Task<long> AdvanceRoundAsync(CancellationToken cancellationToken = default) =>
        (await control.RequestJsonAsync<ReleasedRound>(new(HttpMethod.Post, "/v1/rounds"), cancellationToken).ConfigureAwait(false)).Round;

    /// <summary>Gives the outcome to the next draw on the key, if its parameters permit it. Needs <see cref="NetworkOptions.AllowForcedDraws"/>.</summary>
    public Task ForceDrawAsync(string key, IEnumerable<long> outcome, CancellationToken cancellationToken = default) =>
        control.RequestJsonAsync<JsonElement>(new(HttpMethod.Post, "/v1/forced-draws", Json.Encode(new { key, outcome })), cancellationToken);

    public Task ExportLogAsync(string path, CancellationToken cancellationToken = default) =>
        Binary.RunCommandAsync(["export", Path.GetFullPath(path), "--data-dir", DataDirectory], [], cancellationToken);

    /// <summary>Writes one file with every record that is confirmed by now, for <see cref="NetworkOptions.From"/>.</summary>
    public Task SaveSnapshotAsync(string path, CancellationToken cancellationToken = default) =>
        Binary.RunCommandAsync(["snapshot", Path.GetFullPath(path), "--data-dir", DataDirectory], [], cancellationToken);

    /// <summary>Throws <see cref="WildgateException"/> unless the network has kept every promise.</summary>
    public Task AuditLogAsync(CancellationToken cancellationToken = default) =>
        Binary.RunCommandAsync(["audit", "--data-dir", DataDirectory], [], cancellationToken);

    /// <summary>Names a test that has ended beside the requests and findings on its keys. For a failed test, returns its diagnostics.</summary>
    internal async Task<string?> ReportTestAsync(string name, string[] keys, TimeSpan duration, bool isFailed, CancellationToken cancellationToken)
    {
        var body = Json.Encode(new { name, keys, DurationMs = (long)duration.TotalMilliseconds, isFailed });
        return (await control.RequestJsonAsync<TestReport>(new(HttpMethod.Post, "/v1/tests", body), cancellationToken).ConfigureAwait(false)).Diagnostics;
    }

    /// <summary>A machine that is cut off does not know that another has adopted the gateway.</summary>
    private static async Task<NetworkDescriptor> FollowMajorityAsync(NetworkDescriptor descriptor, CancellationToken cancellationToken)
    {
        var current = descriptor.Machines.Count > 1 ? await new ControlClient(descriptor).SelectMajorityAsync(cancellationToken).ConfigureAwait(false) : descriptor;
        return descriptor with { GatewayUrl = current.GatewayUrl, GatewayUrls = current.GatewayUrls, ControlUrl = current.ControlUrl };
    }

    private async Task<IReadOnlyList<Finding>> SelectFindingsAsync(Func<FindingList, IReadOnlyList<Finding>> select, string? key, CancellationToken cancellationToken)
    {
        var path = key is null ? "/v1/findings" : $"/v1/findings?key={Uri.EscapeDataString(key)}";
        var response = await control.RequestJsonAsync<FindingList>(new(HttpMethod.Get, path), cancellationToken).ConfigureAwait(false);
        var uncheckedCount = response.UncheckedRequestCount - (key is null ? 0 : response.UnattributedRequestCount);
        return select(response).Count > 0 || uncheckedCount == 0
            ? select(response)
            : throw new WildgateException($"the findings are inconclusive: unchecked_request_count is {uncheckedCount}");
    }

    private async Task<long?> ChangeFaultsAsync(Request request, CancellationToken cancellationToken)
    {
        var change = await control.ChangeFaultsAsync<FaultChange>(request, cancellationToken).ConfigureAwait(false);
        return change.UnreachableMachines is { Count: > 0 } hosts ? throw new UnconfirmedFaultException(change.Id, hosts) : change.Id;
    }

    private sealed record FaultChange(long? Id = null, IReadOnlyList<string>? UnreachableMachines = null);

    private sealed record ReleasedRound(long Round);

    private sealed record TestReport(string? Diagnostics);

    private sealed record FaultList(IReadOnlyList<FaultRecord> Faults);

    private sealed record FindingList(
        IReadOnlyList<Finding> Findings, IReadOnlyList<Finding> SuspectedFindings, long UncheckedRequestCount, long UnattributedRequestCount = 0);

    private sealed class FaultScope(WildgateNetwork network, long faultId) : IAsyncDisposable
    {
        public ValueTask DisposeAsync() => new(network.EndFaultAsync(faultId));
    }
}
