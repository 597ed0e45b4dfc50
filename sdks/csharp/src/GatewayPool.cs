using System.Collections.Concurrent;

namespace Wildgate;

/// <summary>Sends requests to one of a network's gateways until it fails. Thread-safe.</summary>
internal sealed class GatewayPool(IReadOnlyList<Endpoint> endpoints) : IDisposable
{
    // The highest height in each gateway's responses.
    private readonly ConcurrentDictionary<Endpoint, long> heights = new(endpoints.Select(endpoint => KeyValuePair.Create(endpoint, 0L)));
    private volatile int currentIndex;

    public long SeenHeight => endpoints.Max(endpoint => heights[endpoint]);

    public void Dispose()
    {
        foreach (var endpoint in endpoints)
        {
            endpoint.Dispose();
        }
    }

    public void RecordHeight(Endpoint endpoint, long height) => heights.AddOrUpdate(endpoint, height, (_, previous) => Math.Max(previous, height));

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
                catch (WildgateException error) when (error is ConnectionException or ApiException { Status: 502 or 503 or 504 })
                {
                    errors.Add(error);
                }
                currentIndex = index = (index + 1) % endpoints.Count;
            }
            while (errors.Count < endpoints.Count && !deadline.HasPassed);
            // This failure decides the delay and the timeout of the next attempts.
            throw errors.MaxBy(error => (Retry.GetRetryAfter(error), Retry.IsAttemptTimeout(error)))!;
        }

        return Retry.RepeatRequestAsync(SendToEachAsync, deadline, $"{method} {endpoints[currentIndex].Url}{path}", cancellationToken);
    }

    /// <summary>Skips a gateway that lacks a height which another has shown, so that a client reads its own writes.</summary>
    public Task<T> RepeatReadAsync<T>(Func<Endpoint, TimeSpan, Task<T>> sendAttempt, Deadline deadline, string path, CancellationToken cancellationToken) =>
        RepeatRequestAsync(async (endpoint, timeout) =>
        {
            var seenHeight = SeenHeight;
            if (heights[endpoint] < seenHeight)
            {
                // Unlike `/v1/status`, no request fault selects this route.
                var status = await endpoint.RequestJsonAsync<NetworkStatus>(new(HttpMethod.Get, "/readyz"), timeout, cancellationToken).ConfigureAwait(false);
                RecordHeight(endpoint, status.CommittedHeight);
            }
            return heights[endpoint] < seenHeight
                ? throw new ApiException(503, $"{endpoint.Url} is at height {heights[endpoint]}; expected at least {seenHeight}")
                : await sendAttempt(endpoint, timeout).ConfigureAwait(false);
        }, deadline, HttpMethod.Get, path, cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, Deadline deadline, CancellationToken cancellationToken) => GetJsonAsync<T>(path, null, deadline, cancellationToken);

    public Task<T> GetJsonAsync<T>(string path, string? operation, Deadline deadline, CancellationToken cancellationToken)
    {
        Request request = new(HttpMethod.Get, path, Headers: [("Wildgate-Operation", Endpoint.CheckHeaderValue("Operation", operation))]);
        return RepeatReadAsync(async (endpoint, timeout) =>
        {
            var response = await endpoint.RequestJsonAsync<T>(request, timeout, cancellationToken).ConfigureAwait(false);
            if (response is NetworkStatus status)
            {
                RecordHeight(endpoint, status.CommittedHeight);
            }
            return response;
        }, deadline, path, cancellationToken);
    }
}
