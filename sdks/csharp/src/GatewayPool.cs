using System.Collections.Concurrent;
using System.Net.Http.Headers;

namespace Wildgate;

/// <summary>Where a response came from. Only the heights of one network instance are comparable.</summary>
internal readonly record struct Source(Endpoint Endpoint, string InstanceId);

/// <summary>Keeps the requests of one iterator on the network instance that its position is from. Any other answers 421.</summary>
internal sealed class InstancePin
{
    private string? instanceId;

    public (string Name, string? Value) Header => ("Wildgate-Instance", instanceId);

    public void SetInstance(string? namedId) => instanceId = namedId ?? instanceId;
}

/// <summary>Sends requests to one of a network's gateways until it fails. Thread-safe.</summary>
internal sealed class GatewayPool(IReadOnlyList<Endpoint> endpoints) : IDisposable
{
    // While its gateway is stalled, a client asks the others for their heights once per interval.
    private static readonly TimeSpan ProbeInterval = TimeSpan.FromSeconds(5);
    private static readonly TimeSpan ProbeTimeout = TimeSpan.FromSeconds(1);

    // The highest height in each source's responses.
    private readonly ConcurrentDictionary<Source, long> heights = new();
    // The highest of those that the app has been shown.
    private readonly ConcurrentDictionary<Source, long> seenHeights = new();
    // Of the latest response that has named one.
    private volatile string instanceId = "";
    private volatile int currentIndex;
    private volatile Deadline nextProbe = new(TimeSpan.Zero);

    public long SeenHeight => GetMaxHeight(seenHeights, instanceId);

    public void Dispose()
    {
        foreach (var endpoint in endpoints)
        {
            endpoint.Dispose();
        }
    }

    private static string? ParseInstanceId(HttpResponseHeaders headers) =>
        headers.TryGetValues("Wildgate-Instance", out var values) ? values.First() : null;

    private Source IdentifySource(Endpoint endpoint, HttpResponseHeaders headers) =>
        new(endpoint, ParseInstanceId(headers) is { } namedId ? instanceId = namedId : instanceId);

    /// <summary>Returns <paramref name="request"/> with a callback that gets the source of its response.</summary>
    public Request ObserveSource(Endpoint endpoint, Request request, Action<Source> onSource) => request with
    {
        CheckResponseAsync = headers =>
        {
            onSource(IdentifySource(endpoint, headers));
            return Task.CompletedTask;
        },
    };

    public void RecordHeight(Source source, long height)
    {
        RaiseHeight(source, height);
        RaiseHeight(seenHeights, source, height);
    }

    /// <summary>No later read from the instance of <paramref name="source"/> is below <paramref name="height"/>.</summary>
    public void RaiseHeight(Source source, long height) => RaiseHeight(heights, source, height);

    /// <summary>For a stream of <paramref name="endpoint"/> that has ended.</summary>
    public void LeaveGateway(Endpoint endpoint)
    {
        var index = currentIndex;
        if (endpoints[index] == endpoint)
        {
            currentIndex = (index + 1) % endpoints.Count;
        }
    }

    /// <summary>Waits only after <paramref name="sendAttempt"/> has failed on every gateway.</summary>
    public Task<T> RepeatRequestAsync<T>(
        Func<Endpoint, TimeSpan, Task<T>> sendAttempt, Deadline deadline, HttpMethod method, string path, CancellationToken cancellationToken)
    {
        List<Exception> errors = [];

        async Task<T> SendToEachAsync(TimeSpan timeout)
        {
            errors.Clear();
            var index = currentIndex;
            do
            {
                try
                {
                    return await sendAttempt(endpoints[index], deadline.LimitDuration(timeout)).ConfigureAwait(false);
                }
                // A 429 is absent, because all gateways share one queue for keyed writes.
                catch (WildgateException error) when (error is ConnectionException or ApiException { Status: 502 or 503 or 504 } || IsAccessRefused(error))
                {
                    errors.Add(error);
                }
                currentIndex = index = (index + 1) % endpoints.Count;
            }
            while (errors.Count < endpoints.Count && !deadline.HasPassed);
            // This failure decides whether and when the attempts repeat.
            throw errors.MaxBy(error => (!IsAccessRefused(error), Retry.GetRetryAfter(error)))!;
        }

        return Retry.RepeatRequestAsync(
            SendToEachAsync, deadline, $"{method} {endpoints[currentIndex].Url}{path}", cancellationToken, () => errors.Any(Retry.IsAttemptTimeout));
    }

    public Task<(Source Source, string? NamedId, HttpResponseMessage Result)> OpenStreamAsync(
        string path, InstancePin pin, Deadline deadline, CancellationToken cancellationToken) =>
        RepeatReadAsync(
            (endpoint, request, timeout) => endpoint.OpenStreamAsync(request, timeout, cancellationToken),
            deadline, new(HttpMethod.Get, path, Headers: [pin.Header]), cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, Deadline deadline, CancellationToken cancellationToken) => GetJsonAsync<T>(path, null, new(), deadline, cancellationToken);

    public async Task<T> GetJsonAsync<T>(string path, string? operation, InstancePin pin, Deadline deadline, CancellationToken cancellationToken)
    {
        Request request = new(HttpMethod.Get, path, Headers: [("Wildgate-Operation", Endpoint.CheckHeaderValue("Operation", operation)), pin.Header]);
        var (source, namedId, body) = await RepeatReadAsync(
            (endpoint, checkedRequest, timeout) => endpoint.RequestJsonAsync<T>(checkedRequest, timeout, cancellationToken),
            deadline, request, cancellationToken).ConfigureAwait(false);
        pin.SetInstance(namedId);
        if (body is NetworkStatus status)
        {
            RecordHeight(source, status.CommittedHeight);
        }
        return body;
    }

    private static void RaiseHeight(ConcurrentDictionary<Source, long> heights, Source source, long height) =>
        heights.AddOrUpdate(source, height, (_, previous) => Math.Max(previous, height));

    private static long GetMaxHeight(IEnumerable<KeyValuePair<Source, long>> heights, string instanceId) =>
        heights.Where(entry => entry.Key.InstanceId == instanceId).Select(entry => entry.Value).DefaultIfEmpty().Max();

    /// <summary>Another server may have taken a gateway's address, so such a refusal is final only if all gateways answer so.</summary>
    private static bool IsAccessRefused(Exception error) => error is ApiException { Status: 401 or 403 or 421 };

    /// <summary>An attempt fails if its response, an error too, may lack a height that the client has learned. <c>NamedId</c> is its <c>Wildgate-Instance</c>.</summary>
    private Task<(Source Source, string? NamedId, T Result)> RepeatReadAsync<T>(
        Func<Endpoint, Request, TimeSpan, Task<T>> sendAttempt, Deadline deadline, Request request, CancellationToken cancellationToken) =>
        RepeatRequestAsync(async (endpoint, timeout) =>
        {
            var (knownHeights, source) = (heights.ToArray(), new Source(endpoint, instanceId));
            if (heights.GetValueOrDefault(source) < GetMaxHeight(knownHeights, source.InstanceId))
            {
                source = await FetchHeightAsync(endpoint, timeout, cancellationToken).ConfigureAwait(false);
                CheckHeight(endpoint, heights[source], GetMaxHeight(knownHeights, source.InstanceId));
            }

            string? namedId = null;
            async Task CheckProgressAsync(HttpResponseHeaders headers)
            {
                (source, namedId) = (IdentifySource(endpoint, headers), ParseInstanceId(headers));
                var minHeight = GetMaxHeight(knownHeights, source.InstanceId);
                RaiseHeight(source, ParseHeight(headers, "Wildgate-Height") ?? 0);
                if (headers.Contains("Wildgate-Stalled"))
                {
                    await CheckStalledGatewayAsync(source, cancellationToken).ConfigureAwait(false);
                }
                // Behind a load balancer, each response can come from another gateway.
                CheckHeight(endpoint, ParseHeight(headers, "Wildgate-Start-Height") ?? minHeight, minHeight);
            }

            var result = await sendAttempt(endpoint, request with { CheckResponseAsync = CheckProgressAsync }, timeout).ConfigureAwait(false);
            return (source, namedId, result);
        }, deadline, HttpMethod.Get, request.Path, cancellationToken);

    private static long? ParseHeight(HttpResponseHeaders headers, string name) =>
        headers.TryGetValues(name, out var values) && long.TryParse(values.First(), out var height) ? height : null;

    private static void CheckHeight(Endpoint endpoint, long height, long minHeight)
    {
        if (height < minHeight)
        {
            throw new ApiException(503, $"{endpoint.Url} is at height {height}; expected at least {minHeight}");
        }
    }

    private async Task<Source> FetchHeightAsync(Endpoint endpoint, TimeSpan timeout, CancellationToken cancellationToken)
    {
        async Task<Source> FetchStatusAsync(string path)
        {
            Source source = default;
            var request = ObserveSource(endpoint, new(HttpMethod.Get, path), value => source = value);
            var status = await endpoint.RequestJsonAsync<NetworkStatus>(request, timeout, cancellationToken).ConfigureAwait(false);
            RaiseHeight(source, status.CommittedHeight);
            return source;
        }

        try
        {
            // Unlike `/v1/status`, no request fault selects this route.
            return await FetchStatusAsync("/readyz").ConfigureAwait(false);
        }
        // A gateway that is not ready may still answer reads.
        catch (ApiException error) when (error.Status == 503)
        {
            return await FetchStatusAsync("/v1/status").ConfigureAwait(false);
        }
    }

    /// <summary>Fails if another gateway is ahead. Otherwise the whole network may be stalled, and reads continue.</summary>
    private async Task CheckStalledGatewayAsync(Source stalled, CancellationToken cancellationToken)
    {
        if (!nextProbe.HasPassed)
        {
            return;
        }
        nextProbe = new(ProbeInterval);
        // A load balancer can give a new connection another gateway.
        stalled.Endpoint.ReplaceConnections();
        foreach (var endpoint in endpoints.Where(endpoint => endpoint != stalled.Endpoint))
        {
            await ((Task)FetchHeightAsync(endpoint, ProbeTimeout, cancellationToken)).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
            cancellationToken.ThrowIfCancellationRequested();
            CheckHeight(stalled.Endpoint, heights[stalled], heights.GetValueOrDefault(stalled with { Endpoint = endpoint }));
        }
    }
}
