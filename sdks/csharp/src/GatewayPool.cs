using System.Collections.Concurrent;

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
        async Task<T> SendToEachAsync(TimeSpan timeout)
        {
            List<Exception> errors = [];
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
            // This failure decides whether, when and with which timeout the attempts repeat.
            throw errors.MaxBy(error => (!IsAccessRefused(error), Retry.GetRetryAfter(error), Retry.IsAttemptTimeout(error)))!;
        }

        return Retry.RepeatRequestAsync(SendToEachAsync, deadline, $"{method} {endpoints[currentIndex].Url}{path}", cancellationToken);
    }

    public Task<(Endpoint, HttpResponseMessage)> OpenStreamAsync(string path, Deadline deadline, CancellationToken cancellationToken) =>
        RepeatReadAsync(async (endpoint, timeout) =>
        {
            var response = await endpoint.OpenStreamAsync(path, timeout, cancellationToken).ConfigureAwait(false);
            return ((endpoint, response), response);
        }, deadline, path, cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, Deadline deadline, CancellationToken cancellationToken) => GetJsonAsync<T>(path, null, deadline, cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, string? operation, Deadline deadline, CancellationToken cancellationToken)
    {
        Request request = new(HttpMethod.Get, path, Headers: [("Wildgate-Operation", Endpoint.CheckHeaderValue("Operation", operation))]);
        return RepeatReadAsync(async (endpoint, timeout) =>
        {
            var (body, response) = await endpoint.RequestWithHeadersAsync<T>(request, timeout, cancellationToken).ConfigureAwait(false);
            if (body is NetworkStatus status)
            {
                RecordHeight(endpoint, status.CommittedHeight);
            }
            return (body, response);
        }, deadline, path, cancellationToken);
    }

    /// <summary>Another server may have taken a gateway's address, so such a refusal is final only if all gateways answer so.</summary>
    private static bool IsAccessRefused(Exception error) => error is ApiException { Status: 401 or 403 or 421 };

    /// <summary>Skips a gateway that lacks a height which another has shown, so that no read goes backward.</summary>
    private Task<T> RepeatReadAsync<T>(
        Func<Endpoint, TimeSpan, Task<(T, HttpResponseMessage)>> sendAttempt, Deadline deadline, string path, CancellationToken cancellationToken) =>
        RepeatRequestAsync(async (endpoint, timeout) =>
        {
            var minHeight = endpoints.Max(other => heights[other]);
            if (heights[endpoint] < minHeight)
            {
                await FetchHeightAsync(endpoint, timeout, cancellationToken).ConfigureAwait(false);
            }
            CheckHeight(endpoint, minHeight);
            var (result, response) = await sendAttempt(endpoint, timeout).ConfigureAwait(false);
            if (response.Headers.TryGetValues("Wildgate-Height", out var values) && long.TryParse(values.First(), out var height))
            {
                RaiseHeight(endpoint, height);
            }
            try
            {
                if (response.Headers.Contains("Wildgate-Stalled"))
                {
                    await CheckStalledGatewayAsync(endpoint, cancellationToken).ConfigureAwait(false);
                }
                return result;
            }
            catch
            {
                response.Dispose();
                throw;
            }
        }, deadline, HttpMethod.Get, path, cancellationToken);

    private void RaiseHeight(Endpoint endpoint, long height) => heights.AddOrUpdate(endpoint, height, (_, previous) => Math.Max(previous, height));

    private void CheckHeight(Endpoint endpoint, long minHeight)
    {
        if (heights[endpoint] < minHeight)
        {
            throw new ApiException(503, $"{endpoint.Url} is at height {heights[endpoint]}; expected at least {minHeight}");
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
            CheckHeight(stalled, heights[endpoint]);
        }
    }
}
