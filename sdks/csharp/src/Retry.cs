using System.Diagnostics;

namespace Wildgate;

internal sealed class Deadline(TimeSpan timeout)
{
    // Timers refuse a delay of more than 49 days.
    private static readonly TimeSpan MaxRemaining = TimeSpan.FromDays(30);

    private readonly long startTimestamp = Stopwatch.GetTimestamp();

    public TimeSpan Timeout => timeout;

    public TimeSpan Elapsed => Stopwatch.GetElapsedTime(startTimestamp);

    public TimeSpan Remaining =>
        timeout == System.Threading.Timeout.InfiniteTimeSpan ? MaxRemaining : new(Math.Clamp((timeout - Elapsed).Ticks, 0, MaxRemaining.Ticks));

    public bool HasPassed => Remaining == TimeSpan.Zero;

    public TimeSpan LimitDuration(TimeSpan duration) => new(Math.Min(duration.Ticks, Remaining.Ticks));
}

/// <summary>The retry policy, which is the same in every SDK.</summary>
internal static class Retry
{
    public static readonly TimeSpan DefaultTimeout = TimeSpan.FromSeconds(120);
    public static readonly TimeSpan FirstDelay = TimeSpan.FromMilliseconds(50);
    private static readonly TimeSpan MaxDelay = TimeSpan.FromSeconds(1);

    // Doubles each time that it expires, so that a slow server still succeeds and a lost response is noticed early.
    private static readonly TimeSpan FirstAttemptTimeout = TimeSpan.FromSeconds(10);

    /// <summary>Whether a write may have been admitted although its attempt ended with <paramref name="error"/>.</summary>
    public static bool IsOutcomeUnknown(Exception error) =>
        error is not (ApiException { Status: < 500 or 503 } or ConnectionException { WasSent: false });

    public static TimeSpan GetRetryAfter(Exception error) => (error as ApiException)?.RetryAfter ?? TimeSpan.Zero;

    public static bool IsAttemptTimeout(Exception error) => error is ConnectionException { IsTimeout: true };

    /// <summary>Repeats <paramref name="sendAttempt"/>, whose argument is its timeout, until it succeeds, is refused, or the deadline has passed.</summary>
    public static async Task<T> RepeatRequestAsync<T>(
        Func<TimeSpan, Task<T>> sendAttempt, Deadline deadline, string description, CancellationToken cancellationToken, Func<bool>? hasTimedOut = null)
    {
        var (backoff, attemptTimeout) = (FirstDelay, FirstAttemptTimeout);
        Exception? cause = null;
        while (!deadline.HasPassed)
        {
            cancellationToken.ThrowIfCancellationRequested();
            try
            {
                return await sendAttempt(deadline.LimitDuration(attemptTimeout)).ConfigureAwait(false);
            }
            catch (WildgateException error) when (error is ConnectionException or ApiException { IsRetryable: true })
            {
                cause = error;
            }
            attemptTimeout *= (hasTimedOut?.Invoke() ?? IsAttemptTimeout(cause)) ? 2 : 1;
            var delay = new TimeSpan(Math.Max(Random.Shared.NextInt64(backoff.Ticks / 2, backoff.Ticks), GetRetryAfter(cause).Ticks));
            await WaitForDurationAsync(deadline.LimitDuration(delay), cancellationToken).ConfigureAwait(false);
            backoff = new(Math.Min(2 * backoff.Ticks, MaxDelay.Ticks));
        }
        throw new TimeoutException($"{description} did not succeed within {deadline.Timeout.TotalSeconds} s: {cause?.Message}", cause);
    }

    /// <summary>A timer uses a coarse clock and can fire early, which would cause an attempt just before the deadline.</summary>
    private static async Task WaitForDurationAsync(TimeSpan duration, CancellationToken cancellationToken)
    {
        for (var end = new Deadline(duration); !end.HasPassed;)
        {
            await Task.Delay(end.Remaining + TimeSpan.FromMilliseconds(1), cancellationToken).ConfigureAwait(false);
        }
    }
}
