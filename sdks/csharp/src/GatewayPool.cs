using System.Collections.Concurrent;
using System.Net.Http.Headers;

namespace Wildgate;

/// <summary>Sends requests to one of a network's gateways until it fails. Thread-safe.</summary>
internal sealed class GatewayPool(IReadOnlyList<Endpoint> endpoints) : IDisposable
{
    // While its gateway is stalled, a client asks the others for their heights once per interval.
    private static readonly TimeSpan ProbeInterval = TimeSpan.FromSeconds(5);
    private static readonly TimeSpan ProbeTimeout = TimeSpan.FromSeconds(1);

    // The highest height in each gateway's responses.
    private readonly ConcurrentDictionary<Endpoint, long> heights = new(endpoints.Select(endpoint => KeyValuePair.Create(endpoint, 0L)));
    private readonly Lock seenHeightLock = new();
    private volatile int currentIndex;
    private volatile Deadline nextProbe = new(TimeSpan.Zero);

    /// <summary>The highest height that the app has been shown.</summary>
    public long SeenHeight { get; private set; }

    public void Dispose()
    {
        foreach (var endpoint in endpoints)
        {
            endpoint.Dispose();
        }
    }

    public void RecordHeight(Endpoint endpoint, long height)
    {
        RaiseHeight(endpoint, height);
        lock (seenHeightLock)
        {
            SeenHeight = Math.Max(SeenHeight, height);
        }
    }

    /// <summary>No later read is below <paramref name="height"/>.</summary>
    public void RaiseHeight(Endpoint endpoint, long height) => heights.AddOrUpdate(endpoint, height, (_, previous) => Math.Max(previous, height));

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

    public Task<(Endpoint, HttpResponseMessage)> OpenStreamAsync(string path, Deadline deadline, CancellationToken cancellationToken) =>
        RepeatReadAsync(
            async (endpoint, request, timeout) => (endpoint, await endpoint.OpenStreamAsync(request, timeout, cancellationToken).ConfigureAwait(false)),
            deadline, new(HttpMethod.Get, path), cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, Deadline deadline, CancellationToken cancellationToken) => GetJsonAsync<T>(path, null, deadline, cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, string? operation, Deadline deadline, CancellationToken cancellationToken)
    {
        Request request = new(HttpMethod.Get, path, Headers: [("Wildgate-Operation", Endpoint.CheckHeaderValue("Operation", operation))]);
        return RepeatReadAsync(async (endpoint, checkedRequest, timeout) =>
        {
            var body = await endpoint.RequestJsonAsync<T>(checkedRequest, timeout, cancellationToken).ConfigureAwait(false);
            if (body is NetworkStatus status)
            {
                RecordHeight(endpoint, status.CommittedHeight);
            }
            return body;
        }, deadline, request, cancellationToken);
    }

    /// <summary>Another server may have taken a gateway's address, so such a refusal is final only if all gateways answer so.</summary>
    private static bool IsAccessRefused(Exception error) => error is ApiException { Status: 401 or 403 or 421 };

    /// <summary>An attempt fails if its response, an error too, may lack a height that the client has learned.</summary>
    private Task<T> RepeatReadAsync<T>(
        Func<Endpoint, Request, TimeSpan, Task<T>> sendAttempt, Deadline deadline, Request request, CancellationToken cancellationToken) =>
        RepeatRequestAsync(async (endpoint, timeout) =>
        {
            var minHeight = endpoints.Max(other => heights[other]);
            if (heights[endpoint] < minHeight)
            {
                await FetchHeightAsync(endpoint, timeout, cancellationToken).ConfigureAwait(false);
            }
            CheckHeight(endpoint, heights[endpoint], minHeight);

            Task CheckProgressAsync(HttpResponseHeaders headers)
            {
                // Behind a load balancer, each response can come from another gateway.
                CheckHeight(endpoint, ParseHeight(headers, "Wildgate-Start-Height") ?? minHeight, minHeight);
                RaiseHeight(endpoint, ParseHeight(headers, "Wildgate-Height") ?? 0);
                return headers.Contains("Wildgate-Stalled") ? CheckStalledGatewayAsync(endpoint, cancellationToken) : Task.CompletedTask;
            }

            return await sendAttempt(endpoint, request with { CheckResponseAsync = CheckProgressAsync }, timeout).ConfigureAwait(false);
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

    private async Task FetchHeightAsync(Endpoint endpoint, TimeSpan timeout, CancellationToken cancellationToken)
    {
        Task<NetworkStatus> FetchStatusAsync(string path) => endpoint.RequestJsonAsync<NetworkStatus>(new(HttpMethod.Get, path), timeout, cancellationToken);

        try
        {
            // Unlike `/v1/status`, no request fault selects this route.
            RaiseHeight(endpoint, (await FetchStatusAsync("/readyz").ConfigureAwait(false)).CommittedHeight);
        }
        // A gateway that is not ready may still answer reads.
        catch (ApiException error) when (error.Status == 503)
        {
            RaiseHeight(endpoint, (await FetchStatusAsync("/v1/status").ConfigureAwait(false)).CommittedHeight);
        }
    }

    /// <summary>Fails if another gateway is ahead. Otherwise the whole network may be stalled, and reads continue.</summary>
    private async Task CheckStalledGatewayAsync(Endpoint stalled, CancellationToken cancellationToken)
    {
        if (!nextProbe.HasPassed)
        {
            return;
        }
        nextProbe = new(ProbeInterval);
        foreach (var endpoint in endpoints.Where(endpoint => endpoint != stalled))
        {
            await FetchHeightAsync(endpoint, ProbeTimeout, cancellationToken).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
            cancellationToken.ThrowIfCancellationRequested();
            CheckHeight(stalled, heights[stalled], heights[endpoint]);
        }
    }
}
