// The game's tests. They are a console program, so that the example needs no package. With a test framework, each
// RunTestAsync call is the body of a test method.
//
//     wildgate run --scenario app-suite --fail-on-findings -- dotnet run --project examples/high_card

using HighCard;
using Wildgate;

Bet[] bets = [new(long.MaxValue, 250), new(long.MaxValue - 1, 100)];
await using var fixture = new WildgateFixture { Options = new() { Validators = 4 } };
await Task.WhenAll(
    fixture.RunTestAsync(PayHighestCardAsync, name: nameof(PayHighestCardAsync)),
    fixture.RunTestAsync(RepeatEveryCallAsync, name: nameof(RepeatEveryCallAsync)));
Console.WriteLine("2 tests passed");

async Task PayHighestCardAsync(WildgateTest test)
{
    var table = new Table(test.Client, test.Key);
    var firstPayout = table.FollowPayoutsAsync().FirstAsync();
    foreach (var bet in bets)
    {
        await table.PlaceBetAsync(bet);
    }
    await table.SettleHandAsync();

    var deal = await test.Client.ReadDrawsAsync(new() { Key = test.Key }).SingleAsync();
    var draw = await test.Client.WaitForDrawAsync(deal.Position);
    // The same holds if a scenario makes the draw late.
    Payout expected = new(bets[draw.Outcome[0] > draw.Outcome[1] ? 0 : 1].Wallet, 350);
    AssertEqual(expected, await firstPayout);
}

async Task RepeatEveryCallAsync(WildgateTest test)
{
    for (var index = 0; index < 2; index++)
    {
        // A new client stands for the process after a crash.
        using var client = test.Network.CreateClient();
        var table = new Table(client, test.Key);
        await Task.WhenAll(bets.Select(bet => table.PlaceBetAsync(bet)));
        await table.SettleHandAsync();

        // Another client may use another gateway, which shows these records later.
        var records = (await client.ReadRecordsAsync(new() { Key = test.Key }).ToListAsync()).ToLookup(record => record.Kind);
        AssertEqual((2, 1), (records["bet"].Count(), records["deal"].Count()));
        AssertEqual(350, records["payout"].Sum(record => record.ParseData<Payout>().AmountCents));
    }
}

static void AssertEqual<T>(T expected, T actual)
{
    if (!Equals(expected, actual))
    {
        throw new InvalidOperationException($"the value is {actual}; expected {expected}");
    }
}
