using System.Text.Json;

namespace Wildgate;

public sealed record View(long Epoch, long Attempt);

/// <summary><c>Status</c> is <c>value</c>, or <c>missing</c>, in which case the other properties are null.</summary>
public sealed record BeaconState(string Status, long? Round = null, string? Value = null, long? CommittedHeight = null, IReadOnlyList<int>? Operators = null);

public sealed record HeightSummary(
    long Height, string Hash, View View, int Leader, string LeaderSource, int SignerCount, long FirstPosition, long RecordCount, BeaconState Beacon);

public sealed record NetworkStatus(
    string NetworkId, bool Ready, long CommittedHeight, long RecordCount, View View, int? Leader, long NextDrawRound, long BeaconPeriodS,
    long? FirstPosition = null, long? RetryWindowS = null);

/// <summary>A committed beacon round in drand's format.</summary>
public sealed record BeaconRound(long Round, string Randomness, string Signature);

public sealed record DrawProof(long Round, string Signature, IReadOnlyList<long> Outcome, bool Forced);

/// <summary>What a valid proof establishes. <c>Draw</c> is null unless the proof is that of a ready draw.</summary>
public sealed record VerifiedRecord(string NetworkId, long Position, long Height, JsonElement Record, DrawProof? Draw = null);

public static class Proofs
{
    /// <summary>Checks a proof with <c>wildgate verify</c>. It needs the binary, but no network.</summary>
    /// <exception cref="WildgateException">The proof is invalid.</exception>
    public static async Task<VerifiedRecord> VerifyProofAsync(JsonElement proof, JsonElement genesis, CancellationToken cancellationToken = default)
    {
        var input = Json.Encode(new[] { genesis, proof });
        var output = await Binary.RunCommandAsync(["verify", "-", "--genesis=-", "--json"], input, cancellationToken).ConfigureAwait(false);
        return Json.Parse<VerifiedRecord>(output, "wildgate verify");
    }
}
