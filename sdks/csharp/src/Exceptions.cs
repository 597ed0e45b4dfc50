namespace Wildgate;

/// <summary>The base class; also thrown when the <c>wildgate</c> binary fails.</summary>
public class WildgateException(string message, Exception? innerException = null) : Exception(message, innerException);

/// <summary>The server refused the request. A refused write is not saved.</summary>
public sealed class ApiException(int status, string detail, string? code = null, Receipt? receipt = null)
    : WildgateException($"HTTP {status}: {detail}")
{
    public int Status { get; } = status;

    public string Detail { get; } = detail;

    /// <summary>Tells the causes of a 422 apart.</summary>
    public string? Code { get; } = code;

    /// <summary>With <c>idempotency_key_reused</c>, the receipt of the key's first request.</summary>
    public Receipt? Receipt { get; } = receipt;

    /// <summary>With 410, <c>retain</c> has removed the position, and the log starts at this one.</summary>
    public long? FirstPosition { get; init; }

    internal TimeSpan RetryAfter { get; init; }

    internal bool IsRetryable => Status is 408 or 429 or 502 or 503 or 504;
}

/// <summary>
/// A majority has stored the start or the end of faults, but <see cref="UnreachableMachines"/> may not have applied it. They apply it once they answer.
/// </summary>
public sealed class UnconfirmedFaultException(long? faultId, IReadOnlyList<string> unreachableMachines)
    : WildgateException($"the change of faults is stored, but these machines have not confirmed it: {string.Join(", ", unreachableMachines)}")
{
    /// <summary>Null after <see cref="WildgateNetwork.HealFaultsAsync"/>.</summary>
    public long? FaultId { get; } = faultId;

    public IReadOnlyList<string> UnreachableMachines { get; } = unreachableMachines;
}

/// <summary>
/// A write got no receipt, and may still be saved. Repeating the call with <see cref="IdempotencyKey"/>, and for a draw with
/// <see cref="Round"/>, saves it at most once; on a network with <c>retain</c>, only within <see cref="NetworkStatus.RetryWindowS"/>.
/// </summary>
public sealed class UnknownOutcomeException(string idempotencyKey, Exception innerException, long? round = null)
    : WildgateException(
        innerException is ApiException { Code: "retry_window_expired" }
            ? $"{innerException.Message}; a repeat with IdempotencyKey = \"{idempotencyKey}\" could save it twice"
            : $"{innerException.Message}; the write may still be saved, so repeat the call with IdempotencyKey = \"{idempotencyKey}\""
                + (round is null ? "" : $" and Round = {round}"),
        innerException)
{
    public string IdempotencyKey { get; } = idempotencyKey;

    /// <summary>Null unless an attempt of a draw may have been admitted.</summary>
    public long? Round { get; } = round;

    /// <summary>After <see cref="WildgateClient.SubmitInBatchesAsync"/>, the receipts of the requests before the unresolved one.</summary>
    public IReadOnlyList<Receipt> Receipts { get; init; } = [];
}

/// <summary><see cref="WildgateClient.SubmitInBatchesAsync"/> saved its first records, and then failed with the inner exception.</summary>
public sealed class PartialWriteException(IReadOnlyList<Receipt> receipts, long savedCount, Exception innerException)
    : WildgateException($"only the first {savedCount} records are saved: {innerException.Message}", innerException)
{
    public IReadOnlyList<Receipt> Receipts { get; } = receipts;

    public long SavedCount { get; } = savedCount;
}

/// <summary>An attempt got no complete response.</summary>
internal sealed class ConnectionException(string message, Exception? innerException = null) : WildgateException(message, innerException)
{
    /// <summary>Whether the request may have reached the server.</summary>
    public bool WasSent { get; init; } = true;

    public bool IsTimeout { get; init; }
}
