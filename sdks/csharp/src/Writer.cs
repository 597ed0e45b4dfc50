using System.Collections.Concurrent;
using System.Diagnostics;
using System.Globalization;
using System.Security.Cryptography;
using System.Text;
using System.Text.RegularExpressions;

namespace Wildgate;

/// <summary>Saves requests exactly once.</summary>
internal sealed partial class Writer(GatewayPool gateways, TimeSpan timeout)
{
    private const int MaxBatchBytes = 4 << 20;
    private const int MaxRequestBytes = 16 << 20;
    private const int MaxKeyBytes = 255;
    private const string RoundDue = "round_due";
    private const string KeyReused = "idempotency_key_reused";

    // The keys that have an attempt with an unknown result and no receipt yet, each with its draw's round.
    private readonly ConcurrentDictionary<string, long?> unresolvedRounds = new();

    // When the first such attempt of each of those keys started.
    private readonly ConcurrentDictionary<string, long> unresolvedTimestamps = new();

    // The hash of the body of those attempts; null if they differ.
    private readonly ConcurrentDictionary<string, string?> unresolvedHashes = new();

    // By the key of each incomplete `SubmitBatchesAsync`: its first start, and how many of its records are confirmed.
    private readonly ConcurrentDictionary<string, (long, long)> incompleteLoads = new();

    // The start of the `detail` with which the gateway refuses one record of a request.
    [GeneratedRegex(@"\Arecords\[([0-9]{1,9})\]")]
    private static partial Regex RecordIndexPattern { get; }

    // The starts of the `detail` with which the gateway refuses a request's body or key at every attempt.
    [GeneratedRegex(@"\A(records\[|request body: |the request (body )?has |the JSON text |the header Idempotency-Key starts )")]
    private static partial Regex ContentRefusalPattern { get; }

    public Task<Receipt> SubmitRecordsAsync(IEnumerable<LogRecord> records, WriteOptions options, CancellationToken cancellationToken)
    {
        var call = StartCall(SelectKey(options.IdempotencyKey), options.AllowLate, options.Operation);
        return SubmitRequestAsync([.. records.Select(EncodeRecord)], call, options.AllowLate, null, cancellationToken);
    }

    public async Task<IReadOnlyList<Receipt>> SubmitBatchesAsync(IEnumerable<LogRecord> records, string? idempotencyKey, CancellationToken cancellationToken)
    {
        var key = SelectKey(idempotencyKey);
        List<Receipt> receipts = [];
        long savedCount = 0;
        var (firstTimestamp, confirmedCount) = incompleteLoads.GetValueOrDefault(key.Text, (Stopwatch.GetTimestamp(), 0));
        try
        {
            foreach (var batch in SplitBatches(records))
            {
                var call = StartCall(savedCount == 0 ? key : key with { Text = DeriveRequestKey(key.Text, savedCount) }, isResend: false, operation: null);
                call = call with { ConfirmedCallTimestamp = savedCount < confirmedCount ? firstTimestamp : null };
                receipts.Add(await SubmitRequestAsync(batch, call, allowLate: false, null, cancellationToken).ConfigureAwait(false));
                savedCount += batch.Count;
                incompleteLoads[key.Text] = (firstTimestamp, Math.Max(savedCount, confirmedCount));
            }
            incompleteLoads.TryRemove(key.Text, out _);
            return receipts;
        }
        catch (Exception error) when (!(error is OperationCanceledException && cancellationToken.IsCancellationRequested))
        {
            // `records` may have thrown `error` before the resend of an earlier call's request.
            var isDefinite = savedCount > 0 ? IsKeyChecked(error) : IsContentRefused(error);
            if (error is UnknownOutcomeException || (key.IsFromCaller && !isDefinite))
            {
                throw new UnknownOutcomeException(key.Text, (error as UnknownOutcomeException)?.InnerException ?? error) { Receipts = receipts };
            }
            // No other error reveals a generated key, so no call can repeat it.
            if (!key.IsFromCaller)
            {
                incompleteLoads.TryRemove(key.Text, out _);
            }
            // After a reused key, an earlier call has saved an unknown number of the remaining records.
            if (savedCount == 0 || error is ApiException { Code: KeyReused })
            {
                throw;
            }
            throw new PartialWriteException(receipts, savedCount, error is ApiException refusal ? ShiftRecordIndex(refusal, savedCount) : error);
        }
    }

    public async Task<long> SubmitDrawAsync(LogRecord record, string drawId, DrawParameters parameters, DrawOptions options, CancellationToken cancellationToken)
    {
        var call = StartCall(SelectKey(options.IdempotencyKey), options.Round is not null, options.Operation);
        var earlierRound = options.Round ?? unresolvedRounds.GetValueOrDefault(call.Key.Text);
        long? refusedRound = null;
        var previousDuration = TimeSpan.Zero;
        while (true)
        {
            var stopwatch = Stopwatch.StartNew();
            var round = earlierRound ?? await SelectRoundAsync(call, options, cancellationToken).ConfigureAwait(false);
            var encoded = EncodeRecord(record with { Draw = new(drawId, round, parameters) });
            try
            {
                return (await SubmitRequestAsync([encoded], call, earlierRound is not null, round, cancellationToken).ConfigureAwait(false)).FirstPosition;
            }
            catch (ApiException error) when (error is { Code: KeyReused, Receipt: not null })
            {
                // An earlier call saved a request with this key. If it differs only in its round, the next attempt gets its receipt.
                earlierRound = await ReadDrawRoundAsync(call, error.Receipt.FirstPosition, cancellationToken).ConfigureAwait(false);
                if (earlierRound is null || earlierRound == round)
                {
                    throw;
                }
            }
            // After `round_due` no attempt is saved, so a later round does not repeat a draw.
            catch (ApiException error) when (error.Code is RoundDue or KeyReused)
            {
                // The shorter of the last two attempts, because a single one may have waited through an outage.
                var expectedTicks = Math.Min(stopwatch.Elapsed.Ticks, previousDuration.Ticks);
                previousDuration = stopwatch.Elapsed;
                // A further attempt could reach the deadline in flight, with an unknown outcome.
                if (call.Deadline.Remaining.Ticks <= 2 * Math.Max(Retry.FirstDelay.Ticks, expectedTicks))
                {
                    throw error.Code == KeyReused
                        ? new UnknownOutcomeException(call.Key.Text, error, earlierRound)
                        : new TimeoutException($"draw '{drawId}' was not saved, as each attempt was refused: {error.Message}", error);
                }
                if (round == refusedRound)
                {
                    await Task.Delay(Retry.FirstDelay, cancellationToken).ConfigureAwait(false);
                }
            }
            refusedRound = round;
        }
    }

    private async Task<long> SelectRoundAsync(Call call, DrawOptions options, CancellationToken cancellationToken)
    {
        NetworkStatus status;
        try
        {
            status = await gateways.GetJsonAsync<NetworkStatus>("/v1/status", call.Deadline, cancellationToken).ConfigureAwait(false);
        }
        // The caller's key may be that of a saved draw.
        catch (Exception error) when (call.Key.IsFromCaller && error is TimeoutException or WildgateException)
        {
            throw new UnknownOutcomeException(call.Key.Text, error);
        }
        await (options.OnRound?.Invoke(status.NextDrawRound, cancellationToken) ?? Task.CompletedTask).ConfigureAwait(false);
        return status.NextDrawRound;
    }

    private async Task<long?> ReadDrawRoundAsync(Call call, long position, CancellationToken cancellationToken)
    {
        try
        {
            var page = await gateways.GetJsonAsync<RecordPage>($"/v1/records?from={position}&limit=1", call.Deadline, cancellationToken).ConfigureAwait(false);
            var draw = page.Records is [var record, ..] ? record.Draw : throw new WildgateException($"the gateway returned no record at position {position}");
            // No call of this SDK has saved a larger round.
            return draw is { Round: <= long.MaxValue } ? (long)draw.Round : null;
        }
        catch (Exception error) when (error is TimeoutException or WildgateException)
        {
            throw new UnknownOutcomeException(call.Key.Text, error);
        }
    }

    private async Task<Receipt> SubmitRequestAsync(List<byte[]> records, Call call, bool allowLate, long? drawRound, CancellationToken cancellationToken)
    {
        var (key, body) = (call.Key.Text, BuildBody(records));
        // It stays true if a concurrent call's receipt removes `key` from `unresolvedRounds`.
        var isResend = allowLate;

        async Task<Receipt> SendAttemptAsync(Endpoint endpoint, TimeSpan attemptTimeout)
        {
            isResend |= unresolvedRounds.ContainsKey(key);
            var startTimestamp = Stopwatch.GetTimestamp();
            var firstTimestamp = call.ConfirmedCallTimestamp ?? (unresolvedTimestamps.TryGetValue(key, out var timestamp) ? timestamp : null);
            var retryAge = firstTimestamp is null ? null : $"{(long)Stopwatch.GetElapsedTime(firstTimestamp.Value).TotalMilliseconds}";
            Request request = new(HttpMethod.Post, isResend ? "/v1/records?allow_late=true" : "/v1/records", body, call.BuildHeaders(retryAge));
            Source source = default;
            request = gateways.ObserveSource(endpoint, request, value => source = value);
            try
            {
                var receipt = await endpoint.RequestJsonAsync<Receipt>(request, attemptTimeout, cancellationToken).ConfigureAwait(false);
                if (receipt.RecordCount != records.Count || receipt.FirstPosition < 0 || receipt.Height < 0)
                {
                    throw new WildgateException($"the response is {receipt}; expected a receipt with RecordCount = {records.Count}");
                }
                ResolveKey(key);
                gateways.RecordHeight(source, receipt.Height);
                return receipt;
            }
            catch (Exception error) when (Retry.IsOutcomeUnknown(error))
            {
                (unresolvedRounds[key], isResend) = (drawRound, true);
                unresolvedTimestamps.TryAdd(key, startTimestamp);
                var bodyHash = HashBytes(body);
                unresolvedHashes.AddOrUpdate(key, bodyHash, (_, previous) => previous == bodyHash ? bodyHash : null);
                throw;
            }
            catch (ApiException error) when (error.Receipt is not null)
            {
                gateways.RaiseHeight(source, error.Receipt.Height);
                throw;
            }
            // No gateway can have admitted an attempt with this invalid body.
            catch (ApiException error) when (error.Code is null && IsContentRefused(error) && unresolvedHashes.GetValueOrDefault(key) == HashBytes(body))
            {
                ResolveKey(key);
                throw;
            }
        }

        try
        {
            return await gateways.RepeatRequestAsync(SendAttemptAsync, call.Deadline, HttpMethod.Post, "/v1/records", cancellationToken).ConfigureAwait(false);
        }
        catch (Exception error) when (error is TimeoutException or WildgateException)
        {
            isResend |= unresolvedRounds.ContainsKey(key);
            if (error is TimeoutException || ((isResend || call.Key.IsFromCaller) && !IsContentRefused(error)))
            {
                throw new UnknownOutcomeException(key, error, isResend ? drawRound : null);
            }
            throw;
        }
    }

    private void ResolveKey(string key)
    {
        unresolvedRounds.TryRemove(key, out _);
        unresolvedTimestamps.TryRemove(key, out _);
        unresolvedHashes.TryRemove(key, out _);
    }

    private static string HashBytes(byte[] bytes) => Convert.ToHexStringLower(SHA256.HashData(bytes));

    private Call StartCall(IdempotencyKey key, bool isResend, string? operation) =>
        new(key, new(timeout), isResend || unresolvedRounds.ContainsKey(key.Text) ? null : gateways.SeenHeight, Endpoint.CheckHeaderValue("Operation", operation));

    private static IdempotencyKey SelectKey(string? text) =>
        new(Endpoint.CheckHeaderValue("IdempotencyKey", text) ?? RandomNumberGenerator.GetHexString(32, lowercase: true), text is not null);

    /// <summary>The key of the request that starts at record <paramref name="index"/>. A key that leaves no space for the suffix is hashed.</summary>
    private static string DeriveRequestKey(string key, long index) =>
        Encoding.UTF8.GetByteCount($"{key}#{index}") <= MaxKeyBytes
            ? $"{key}#{index}"
            : $"{HashBytes(Encoding.UTF8.GetBytes(key))}#{index}";

    private static byte[] EncodeRecord(LogRecord record)
    {
        var encoded = Json.Encode(record);
        WildgateTest.NoteKey(record.Key);
        return encoded;
    }

    private static IEnumerable<List<byte[]>> SplitBatches(IEnumerable<LogRecord> records)
    {
        List<byte[]> batch = [];
        long byteCount = 0;
        foreach (var encoded in records.Select(EncodeRecord))
        {
            if (batch.Count > 0 && byteCount + encoded.Length > MaxBatchBytes)
            {
                yield return batch;
                (batch, byteCount) = ([], 0);
            }
            batch.Add(encoded);
            byteCount += encoded.Length;
        }
        if (batch.Count > 0)
        {
            yield return batch;
        }
    }

    private static byte[] BuildBody(List<byte[]> records)
    {
        using var body = new MemoryStream();
        body.Write("{\"records\":["u8);
        foreach (var (index, record) in records.Index())
        {
            body.Write(index == 0 ? ""u8 : ","u8);
            body.Write(record);
        }
        body.Write("]}"u8);
        return body.Length <= MaxRequestBytes ? body.ToArray() : throw new ApiException(413, $"the request body has {body.Length} bytes; the limit is {MaxRequestBytes}");
    }

    /// <summary>Whether the gateway refused the records themselves, so that it has saved no earlier attempt either.</summary>
    private static bool IsContentRefused(Exception error) =>
        error is ApiException refusal && (refusal.Code is RoundDue or KeyReused || ContentRefusalPattern.IsMatch(refusal.Detail));

    /// <summary>Whether the gateway refused the records after a lookup of their key. It reads no oversized body.</summary>
    private static bool IsKeyChecked(Exception error) =>
        IsContentRefused(error) && !((ApiException)error).Detail.StartsWith("the request body has ", StringComparison.Ordinal);

    private static ApiException ShiftRecordIndex(ApiException error, long offset)
    {
        var detail = RecordIndexPattern.Replace(error.Detail, match => $"records[{offset + int.Parse(match.Groups[1].Value, CultureInfo.InvariantCulture)}]");
        return new(error.Status, detail, error.Code, error.Receipt);
    }

    /// <summary>Another process may have saved the write under a key that is from the caller.</summary>
    private sealed record IdempotencyKey(string Text, bool IsFromCaller);

    /// <summary>What all attempts of one call share. <c>SeenHeight</c> is null if the call repeats an earlier one.</summary>
    private sealed record Call(IdempotencyKey Key, Deadline Deadline, long? SeenHeight, string? Operation)
    {
        /// <summary>The start of an earlier call that got a receipt for the request.</summary>
        public long? ConfirmedCallTimestamp { get; init; }

        public (string, string?)[] BuildHeaders(string? retryAge) =>
        [
            ("Idempotency-Key", Key.Text),
            ("Wildgate-Operation", Operation),
            ("Wildgate-Retry-Age", retryAge),
            ("Wildgate-Call", SeenHeight is null ? null : $"age_ms={(long)Deadline.Elapsed.TotalMilliseconds}, seen_height={SeenHeight}"),
        ];
    }
}
