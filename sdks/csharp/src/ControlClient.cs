namespace Wildgate;

/// <summary>Sends requests to the control API, through any machine that answers.</summary>
internal sealed class ControlClient(NetworkDescriptor descriptor)
{
    // The second pass is for machines that accept connections but are overloaded.
    private static readonly TimeSpan[] ProbeTimeouts = [TimeSpan.FromSeconds(2), TimeSpan.FromSeconds(30)];

    // Longer than a machine of the majority needs to replace a lost controller.
    private static readonly TimeSpan MajorityProbeTimeout = TimeSpan.FromSeconds(8);

    public string Url { get; private set; } = descriptor.ControlUrl;

    /// <summary>Returns the descriptor of a supervisor that answers, with the URL at which it did.</summary>
    public async Task<NetworkDescriptor> SelectMachineAsync(CancellationToken cancellationToken)
    {
        Dictionary<string, Exception> errorsByUrl = [];
        foreach (var timeout in ProbeTimeouts)
        {
            foreach (var url in ListUrls().Where(url => !errorsByUrl.TryGetValue(url, out var error) || Retry.IsAttemptTimeout(error)))
            {
                try
                {
                    var result = await SendRequestAsync<NetworkDescriptor>(url, new(HttpMethod.Get, "/v1/descriptor"), timeout, cancellationToken).ConfigureAwait(false);
                    return result with { ControlUrl = Url = url };
                }
                catch (WildgateException error)
                {
                    errorsByUrl[url] = error;
                }
            }
        }
        var causes = string.Join("; ", errorsByUrl.Select(pair => $"{pair.Key}: {pair.Value.Message}"));
        throw new WildgateException($"the network is stopped or unreachable; start it with `wildgate up` ({causes})");
    }

    /// <summary>As <see cref="SelectMachineAsync"/>, but prefers a machine that reaches those with more than half of the validators.</summary>
    public async Task<NetworkDescriptor> SelectMajorityAsync(CancellationToken cancellationToken)
    {
        async Task<NetworkDescriptor?> ProbeMachineAsync(string url)
        {
            try
            {
                Request request = new(HttpMethod.Get, "/v1/descriptor?majority=true");
                return await SendRequestAsync<NetworkDescriptor>(url, request, MajorityProbeTimeout, cancellationToken).ConfigureAwait(false) with { ControlUrl = url };
            }
            catch (WildgateException)
            {
                return null;
            }
        }

        var first = await SelectMachineAsync(cancellationToken).ConfigureAwait(false);
        // One machine first, because each probe causes a request to every machine.
        foreach (var urls in new[] { [first.ControlUrl], ListUrls().Except([first.ControlUrl]) })
        {
            await foreach (var probe in Task.WhenEach(urls.Select(ProbeMachineAsync)).ConfigureAwait(false))
            {
                if (await probe.ConfigureAwait(false) is { } result)
                {
                    Url = result.ControlUrl;
                    return result;
                }
            }
        }
        return first;
    }

    /// <summary>Only a machine of the majority accepts a change. One that it could not confirm is repeated once.</summary>
    public async Task<T> ChangeFaultsAsync<T>(Request request, CancellationToken cancellationToken)
    {
        if (descriptor.Machines.Count == 1)
        {
            return await RequestJsonAsync<T>(request, cancellationToken).ConfigureAwait(false);
        }
        request = request with { Path = $"{request.Path}?request_id={Random.Shared.NextInt64(1L << 32)}" };
        ApiException? unconfirmed = null;
        while (true)
        {
            var machine = await SelectMajorityAsync(cancellationToken).ConfigureAwait(false);
            try
            {
                return await SendRequestAsync<T>(machine.ControlUrl, request, Retry.DefaultTimeout, cancellationToken).ConfigureAwait(false);
            }
            catch (ApiException error) when (error.Status == 504 && unconfirmed is null)
            {
                unconfirmed = error;
            }
            // A status of 503 would claim that nothing has changed.
            catch (ApiException error) when (error.Status == 503 && unconfirmed is not null)
            {
                throw unconfirmed;
            }
        }
    }

    /// <summary>Not retried, because starting a fault is not idempotent.</summary>
    public async Task<T> RequestJsonAsync<T>(Request request, CancellationToken cancellationToken)
    {
        // Unlike a probe, a request that a paused machine has accepted cannot be repeated elsewhere.
        var url = descriptor.Machines.Count > 1 ? (await SelectMachineAsync(cancellationToken).ConfigureAwait(false)).ControlUrl : Url;
        return await SendRequestAsync<T>(url, request, Retry.DefaultTimeout, cancellationToken).ConfigureAwait(false);
    }

    private IEnumerable<string> ListUrls() => descriptor.Machines.Select(machine => machine.ControlUrl).Prepend(Url).Distinct();

    /// <summary>Uses a new connection, because the server may have closed an idle one, and a request is sent only once.</summary>
    private async Task<T> SendRequestAsync<T>(string url, Request request, TimeSpan timeout, CancellationToken cancellationToken)
    {
        using var endpoint = new Endpoint(url, descriptor.ControlToken, descriptor.InstanceId);
        return await endpoint.RequestJsonAsync<T>(request, timeout, cancellationToken).ConfigureAwait(false);
    }
}
