using System.Collections.Concurrent;
using Wildgate;

namespace HighCard;

internal sealed record Bet(long Wallet, long StakeCents);

internal sealed record Payout(long Wallet, long AmountCents);

/// <summary>
/// One hand of high card: each player gets a card, and the highest takes all stakes. The hand's id is the key of its records.
/// Every write has an idempotency key, so each method may be called again after a timeout or a crash.
/// </summary>
internal sealed class Table(WildgateClient client, string handId)
{
    private const int DeckSize = 52;

    // Stands for a database table, which keeps the round of each hand through a crash.
    private static readonly ConcurrentDictionary<string, long> StoredRounds = new();

    public Task<Receipt> PlaceBetAsync(Bet bet, CancellationToken cancellationToken = default) =>
        client.SubmitRecordsAsync([new("bet", bet, handId)], new() { IdempotencyKey = $"{handId}/bet/{bet.Wallet}" }, cancellationToken);

    /// <summary>Deals, and pays the winner. The dealer has no stake, so a late draw counts like any other.</summary>
    public async Task SettleHandAsync(CancellationToken cancellationToken = default)
    {
        // A full deck makes the record the same in every call, whatever the number of bets.
        var deck = DrawParameters.CreateShuffle(DeckSize, DeckSize);
        DrawOptions options = new()
        {
            IdempotencyKey = $"{handId}/deal",
            // A repeat on another round would be a second draw.
            Round = StoredRounds.TryGetValue(handId, out var storedRound) ? storedRound : null,
            OnRound = (round, _) =>
            {
                StoredRounds[handId] = round;
                return Task.CompletedTask;
            },
        };
        var position = await client.SubmitDrawAsync(new("deal", new { }, handId), handId, deck, options, cancellationToken);
        var draw = await client.WaitForDrawAsync(position, cancellationToken: cancellationToken);

        // Only a bet that is saved before the draw counts.
        var bets = await client.ReadRecordsAsync(new() { Key = handId, Kind = "bet" }, cancellationToken)
            .Where(record => record.Position < position)
            .Take(DeckSize)
            .Select(record => record.ParseData<Bet>())
            .ToListAsync(cancellationToken);
        if (bets.Count == 0)
        {
            return;
        }
        var winner = bets.Zip(draw.Outcome).MaxBy(seat => seat.Second).First;
        Payout payout = new(winner.Wallet, bets.Sum(bet => bet.StakeCents));
        await client.SubmitRecordsAsync([new("payout", payout, handId)], new() { IdempotencyKey = $"{handId}/payout" }, cancellationToken);
    }

    /// <summary>What a player's device shows: the hand's payouts, as they are saved.</summary>
    public IAsyncEnumerable<Payout> FollowPayoutsAsync(CancellationToken cancellationToken = default) =>
        client.FollowRecordsAsync(new() { Key = handId, Kind = "payout" }, cancellationToken).Select(record => record.ParseData<Payout>());
}
