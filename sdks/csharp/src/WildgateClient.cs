using System.Runtime.CompilerServices;
using System.Text.Json;

namespace Wildgate;

/// <summary>
/// A client of a network's gateways, or of one validator's read routes. It is thread-safe, so share one instance.
/// A write that is cancelled may still be saved: give it an idempotency key, and repeat the call with that key.
/// </summary>
public sealed class WildgateClient : IDisposable
{
    private const int PageLimit = 10_000;

    // A descending read usually stops after a few entries, so its limit starts at this value and grows by this factor.
    private const int DescendingLimitFactor = 10;

    // Below the timeout of an attempt.
    private static readonly TimeSpan MaxDrawWait = TimeSpan.FromSeconds(5);

    private readonly GatewayPool gateways;
    private readonly Writer writer;
    private readonly TimeSpan timeout;

    public WildgateClient(string url, ClientOptions? options = null)
    {
        options ??= new();
        var urls = options.GatewayUrls.Prepend(url).DistinctBy(url => url.TrimEnd('/'));
        gateways = new([.. urls.Select(url => new Endpoint(url, options.Token, options.InstanceId, options.Name))]);
        timeout = options.Timeout;
        writer = new(gateways, timeout);
    }

    public void Dispose() => gateways.Dispose();

    /// <summary>Saves up to 16 MiB of records at consecutive positions, all or none, exactly once.</summary>
    /// <exception cref="ApiException">The records are not saved.</exception>
    /// <exception cref="UnknownOutcomeException">The records may still be saved.</exception>
    public Task<Receipt> SubmitRecordsAsync(IEnumerable<LogRecord> records, WriteOptions? options = null, CancellationToken cancellationToken = default) =>
        writer.SubmitRecordsAsync(records, options ?? new(), cancellationToken);

    /// <summary>
    /// Saves any number of records in order, in requests of up to 4 MiB, and enumerates them as they are sent.
    /// A repeated call with the same key and all the same records saves only the remaining ones.
    /// </summary>
    /// <exception cref="PartialWriteException">A request after the first has definitely failed.</exception>
    /// <exception cref="UnknownOutcomeException">A request may still be saved.</exception>
    public Task<IReadOnlyList<Receipt>> SubmitInBatchesAsync(
        IEnumerable<LogRecord> records, string? idempotencyKey = null, CancellationToken cancellationToken = default) =>
        writer.SubmitBatchesAsync(records, idempotencyKey, cancellationToken);

    /// <summary>Saves the record as a draw on the next beacon round that is not due, and returns its position.</summary>
    /// <exception cref="UnknownOutcomeException">The draw may still be saved. Repeat the call with the exception's key and round.</exception>
    public Task<long> SubmitDrawAsync(
        LogRecord record, string drawId, DrawParameters parameters, DrawOptions? options = null, CancellationToken cancellationToken = default) =>
        writer.SubmitDrawAsync(record, drawId, parameters, options ?? new(), cancellationToken);

    /// <summary>Yields the selected records, up to the end that the log has when the iteration starts, or in descending order to its start.</summary>
    public IAsyncEnumerable<SavedRecord> ReadRecordsAsync(ReadOptions? options = null, CancellationToken cancellationToken = default) =>
        ReadPagesAsync<RecordPage, SavedRecord>("records", options ?? new(), record => record.Position, status => status.RecordCount, cancellationToken);

    /// <summary>Yields the draws, pending or ready, of the records that <see cref="ReadRecordsAsync"/> yields.</summary>
    public IAsyncEnumerable<Draw> ReadDrawsAsync(ReadOptions? options = null, CancellationToken cancellationToken = default) =>
        ReadPagesAsync<DrawPage, Draw>("draws", options ?? new(), draw => draw.Position, status => status.RecordCount, cancellationToken);

    public IAsyncEnumerable<HeightSummary> ReadHeightsAsync(long fromHeight = 0, CancellationToken cancellationToken = default) =>
        ReadPagesAsync<HeightPage, HeightSummary>(
            "heights", new() { FromPosition = fromHeight }, summary => summary.Height, status => status.CommittedHeight + 1, cancellationToken);

    /// <summary>Yields records without end. After a lost connection it resumes with no gap and no repeat.</summary>
    /// <exception cref="ApiException">With status 421: another network has taken over the URL.</exception>
    public async IAsyncEnumerable<SavedRecord> FollowRecordsAsync(
        RecordFilter? filter = null, [EnumeratorCancellation] CancellationToken cancellationToken = default)
    {
        filter ??= new();
        var (position, query) = (filter.FromPosition ?? 0, FormatFilter(filter));
        var pin = new InstancePin();
        while (true)
        {
            var path = $"/v1/records/stream?from={position}{query}";
            var (source, namedId, response) = await gateways.OpenStreamAsync(path, pin, new(timeout), cancellationToken).ConfigureAwait(false);
            await foreach (var data in EventStream.ReadEventsAsync(response, next => position = Math.Max(position, next), cancellationToken).ConfigureAwait(false))
            {
                var record = Json.Parse<SavedRecord>(data, path);
                position = record.Position + 1;
                gateways.RecordHeight(source, record.Height);
                yield return record;
            }
            // Only position 0 is the same in every log.
            if (position > 0)
            {
                pin.SetInstance(namedId);
            }
            gateways.LeaveGateway(source.Endpoint);
            await Task.Delay(Retry.FirstDelay, cancellationToken).ConfigureAwait(false);
        }
    }

    public Task<Draw> GetDrawAsync(long position, CancellationToken cancellationToken = default) =>
        gateways.GetJsonAsync<Draw>($"/v1/draws/{position}", new(timeout), cancellationToken);

    /// <summary>Waits for the draw's outcome, by default for the client's timeout.</summary>
    /// <exception cref="TimeoutException">Wait again: never submit another draw.</exception>
    public async Task<ReadyDraw> WaitForDrawAsync(long position, TimeSpan? timeout = null, CancellationToken cancellationToken = default)
    {
        var deadline = new Deadline(timeout ?? this.timeout);
        while (true)
        {
            var path = $"/v1/draws/{position}?wait={(long)Math.Ceiling(deadline.LimitDuration(MaxDrawWait).TotalMilliseconds)}ms";
            var draw = await gateways.GetJsonAsync<Draw>(path, new(deadline.Remaining + MaxDrawWait), cancellationToken).ConfigureAwait(false);
            if (draw is { Status: DrawStatus.Ready, Outcome: { } outcome, BeaconHeight: { } beaconHeight })
            {
                return new(draw.Position, (long)draw.Round, outcome, beaconHeight, draw.Late, draw.Forced, draw.LateUnproven);
            }
            if (deadline.HasPassed)
            {
                throw new TimeoutException($"the draw at position {position} still waits for beacon round {draw.Round} after {deadline.Timeout.TotalSeconds} s");
            }
        }
    }

    public Task<NetworkStatus> GetStatusAsync(CancellationToken cancellationToken = default) =>
        gateways.GetJsonAsync<NetworkStatus>("/v1/status", new(timeout), cancellationToken);

    public Task<BeaconRound> GetBeaconRoundAsync(long round, CancellationToken cancellationToken = default) =>
        gateways.GetJsonAsync<BeaconRound>($"/drand/public/{round}", new(timeout), cancellationToken);

    /// <summary>The network's public keys and parameters.</summary>
    public Task<JsonElement> GetGenesisAsync(CancellationToken cancellationToken = default) =>
        gateways.GetJsonAsync<JsonElement>("/v1/genesis", new(timeout), cancellationToken);

    /// <summary>Check the result with <see cref="Proofs.VerifyProofAsync"/>.</summary>
    public Task<JsonElement> GetProofAsync(long position, CancellationToken cancellationToken = default) =>
        gateways.GetJsonAsync<JsonElement>($"/v1/proofs/{position}", new(timeout), cancellationToken);

    private static string FormatFilter(RecordFilter filter)
    {
        static string FormatParameter(string name, string? value)
        {
            StrictEncoder.CheckSurrogates(value);
            return value is null ? "" : $"&{name}={Uri.EscapeDataString(value)}";
        }

        var query = FormatParameter("key", filter.Key) + FormatParameter("kind", filter.Kind) + FormatParameter("key_prefix", filter.KeyPrefix);
        WildgateTest.NoteKey(filter.Key ?? filter.KeyPrefix);
        return query;
    }

    private IAsyncEnumerable<TItem> ReadPagesAsync<TPage, TItem>(
        string route, ReadOptions options, Func<TItem, long> getIndex, Func<NetworkStatus, long> getEnd, CancellationToken cancellationToken)
        where TPage : IPage<TItem> =>
        options.Order == ReadOrder.Desc
            ? ReadDescendingPagesAsync<TPage, TItem>(route, options, cancellationToken)
            : ReadAscendingPagesAsync<TPage, TItem>(route, options, getIndex, getEnd, cancellationToken);

    private async IAsyncEnumerable<TItem> ReadDescendingPagesAsync<TPage, TItem>(
        string route, ReadOptions options, [EnumeratorCancellation] CancellationToken cancellationToken)
        where TPage : IPage<TItem>
    {
        var (start, query, limit, pin) = (options.FromPosition, FormatFilter(options), 1, new InstancePin());
        do
        {
            limit = Math.Min(limit * DescendingLimitFactor, PageLimit);
            var path = $"/v1/{route}?{(start is null ? "" : $"from={start}&")}limit={limit}&order=desc{query}";
            var page = await gateways.GetJsonAsync<TPage>(path, options.Operation, pin, new(timeout), cancellationToken).ConfigureAwait(false);
            foreach (var item in page.Items)
            {
                yield return item;
            }
            start = page.NextPosition;
        }
        while (start is not null);
    }

    private async IAsyncEnumerable<TItem> ReadAscendingPagesAsync<TPage, TItem>(
        string route, ReadOptions options, Func<TItem, long> getIndex, Func<NetworkStatus, long> getEnd, [EnumeratorCancellation] CancellationToken cancellationToken)
        where TPage : IPage<TItem>
    {
        var (start, query, pin) = (options.FromPosition ?? 0, FormatFilter(options), new InstancePin());
        long? end = null;
        while (end is null || start < end)
        {
            var path = $"/v1/{route}?from={start}&limit={PageLimit}{query}";
            var page = await gateways.GetJsonAsync<TPage>(path, options.Operation, pin, new(timeout), cancellationToken).ConfigureAwait(false);
            if (page.Items.Count == 0)
            {
                yield break;
            }
            start = page.NextPosition ?? getIndex(page.Items[^1]) + 1;
            end ??= Math.Max(start, getEnd(
                await gateways.GetJsonAsync<NetworkStatus>("/v1/status", null, pin, new(timeout), cancellationToken).ConfigureAwait(false)));
            foreach (var item in page.Items.Where(item => getIndex(item) < end))
            {
                yield return item;
            }
        }
    }
}
