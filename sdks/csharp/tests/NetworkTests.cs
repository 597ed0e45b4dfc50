using System.Net.NetworkInformation;
using System.Numerics;
using System.Text.Json;
using System.Text.Json.Serialization.Metadata;
using Wildgate;
using static Assert;

/// <summary>What the conformance cases cannot show: real networks, the control API, cancellation and the fixture.</summary>
internal static class NetworkTests
{
    private static readonly NetworkOptions Options = new() { Validators = 4 };
    private static readonly LogRecord Bet = new("bet", new Stake(ulong.MaxValue, long.MinValue), "table/7");
    private static readonly DrawParameters Die = DrawParameters.CreateIntegers(1, 6, 1);

    public static async Task ReadsReturnEveryWriteExactly()
    {
        await using var network = await WildgateNetwork.StartAsync(Options with { Seed = ulong.MaxValue });
        var client = network.Client;
        var receipt = await client.SubmitRecordsAsync([Bet]);
        var receipts = await client.SubmitInBatchesAsync(Enumerable.Range(1, 25_000).Select(index => new LogRecord("tick", new { index, padding = new string('x', 200) })));
        CheckEqual(2, receipts.Count);
        CheckEqual(new(ulong.MaxValue, long.MinValue), (await client.ReadRecordsAsync(new() { Key = "table/7" }).SingleAsync()).ParseData<Stake>());
        foreach (var records in new[] { client.ReadRecordsAsync(new() { Kind = "tick" }), client.FollowRecordsAsync(new() { FromPosition = 1 }).Take(25_000) })
        {
            CheckEqual(true, await records.Select(record => record.Data.GetProperty("index").GetInt32()).SequenceEqualAsync(AsyncEnumerable.Range(1, 25_000)));
        }
        CheckEqual(25_001, await client.ReadHeightsAsync().Select(summary => summary.RecordCount).SumAsync());
        var verified = await Proofs.VerifyProofAsync(await client.GetProofAsync(0), await client.GetGenesisAsync());
        CheckEqual(receipt.Height, verified.Height);
        await CheckThrowsAsync<WildgateException>(async () => await Proofs.VerifyProofAsync(JsonElement.Parse("{}"), await client.GetGenesisAsync()), "wildgate verify exited");
        CheckEqual(ulong.MaxValue, (await network.ReadDescriptorAsync()).Seed);
        await network.AuditLogAsync();
    }

    public static async Task DrawsWaitForTheirRoundOrAreForced()
    {
        await using var network = await WildgateNetwork.StartAsync(Options with { BeaconMode = BeaconMode.OnDemand, AllowForcedDraws = true });
        var client = network.Client;
        await network.ForceDrawAsync("table/7", [6]);
        var forced = await client.WaitForDrawAsync(await client.SubmitDrawAsync(Bet, "roll-1", Die));
        CheckEqual((6, true), (forced.Outcome.Single(), forced.Forced));
        long position;
        await using (await network.InjectFaultAsync(new(FaultType.WithholdRound)))
        {
            position = await client.SubmitDrawAsync(Bet, "roll-2", DrawParameters.CreateWeighted([0, 1], 1));
            await CheckThrowsAsync<TimeoutException>(() => client.WaitForDrawAsync(position, TimeSpan.FromMilliseconds(200)), "still waits");
        }
        var draw = await client.WaitForDrawAsync(position);
        CheckEqual((1, false), (draw.Outcome.Single(), draw.Forced));
        CheckEqual(draw.Round, (await client.GetBeaconRoundAsync(draw.Round)).Round);
        CheckEqual(true, await network.AdvanceRoundAsync() > draw.Round);
    }

    public static async Task CanceledInjectionLeavesNoFault()
    {
        await using var network = await WildgateNetwork.StartAsync(Options);
        foreach (var _ in Enumerable.Range(0, 20))
        {
            using var cancellation = new CancellationTokenSource();
            var injection = network.InjectFaultAsync(new(FaultType.Crash) { Validators = ValidatorSelector.All }, cancellation.Token);
            // The supervisor lists the fault before the nodes have applied it.
            while (!injection.IsCompleted && (await network.ListFaultsAsync()).Count == 0)
            {
            }
            await cancellation.CancelAsync();
            try
            {
                await using var scope = await injection;
            }
            catch (OperationCanceledException)
            {
            }
            CheckEqual(0, (await network.ListFaultsAsync()).Count);
        }
    }

    public static async Task FaultsEndWithTheirScope()
    {
        await using var network = await WildgateNetwork.StartAsync(Options);
        var startTime = DateTimeOffset.UtcNow;
        foreach (var selector in new[] { ValidatorSelector.Leader, ValidatorSelector.All, ValidatorSelector.FromCount(1), ValidatorSelector.FromIndexes(2) })
        {
            await using var fault = await network.InjectFaultAsync(new(FaultType.Delay) { Validators = selector, Delay = TimeSpan.FromMilliseconds(20) });
            CheckEqual(selector == ValidatorSelector.All ? 4 : 1, (await network.ListFaultsAsync()).Single().Targets.Count);
        }
        CheckEqual((0, 4), ((await network.ListFaultsAsync()).Count, (await network.ListFaultsAsync(startTime)).Count));
        var faultId = await network.StartFaultAsync(new(FaultType.Hostile) { Validators = ValidatorSelector.FromIndexes(1), Behaviors = [Behavior.StallLeader] });
        await network.HealFaultsAsync();
        CheckEqual(0, (await network.ListFaultsAsync()).Count);
        await network.EndFaultAsync(faultId);
        await CheckThrowsAsync<ApiException>(() => network.StartFaultAsync(new(FaultType.Crash) { Validators = ValidatorSelector.FromIndexes(99) }), "99");
    }

    public static async Task CancelledCallsEndAndAWriteIsRepeatedOnce()
    {
        await using var network = await WildgateNetwork.StartAsync(Options);
        var client = network.Client;
        using var cancellation = new CancellationTokenSource();
        WriteOptions options = new() { IdempotencyKey = "bet" };
        await network.StartFaultAsync(new(FaultType.LoseResponse) { Mode = "hang" });
        var write = client.SubmitRecordsAsync([Bet], options, cancellation.Token);
        await using var stream = client.FollowRecordsAsync(cancellationToken: cancellation.Token).GetAsyncEnumerator();
        await stream.MoveNextAsync();
        var read = stream.MoveNextAsync().AsTask();
        await cancellation.CancelAsync();
        await CheckThrowsAsync<OperationCanceledException>(() => write);
        await CheckThrowsAsync<OperationCanceledException>(() => read);
        await network.HealFaultsAsync();
        CheckEqual(0, (await client.SubmitRecordsAsync([Bet], options)).FirstPosition);
        CheckEqual(1, await client.ReadRecordsAsync().CountAsync());
    }

    public static async Task AttachAndConnectShareANetworkAndNeverStopIt()
    {
        var directory = Directory.CreateTempSubdirectory().FullName;
        var (dataDirectory, copyDirectory) = (Path.Combine(directory, "data"), Directory.CreateDirectory(Path.Combine(directory, "copy")).FullName);
        await using (var network = await WildgateNetwork.StartAsync(Options with { DataDirectory = dataDirectory }))
        {
            var descriptor = await network.ReadDescriptorAsync();
            foreach (var other in new[] { await WildgateNetwork.AttachAsync(dataDirectory), await WildgateNetwork.ConnectAsync(descriptor.ControlUrl, descriptor.ControlToken) })
            {
                await other.Client.SubmitRecordsAsync([Bet]);
                CheckEqual(descriptor.NetworkId, (await other.ReadDescriptorAsync()).NetworkId);
                await other.DisposeAsync();
            }
            CheckEqual(2, await network.Client.ReadRecordsAsync().CountAsync());
            await CheckThrowsAsync<WildgateException>(() => WildgateNetwork.ConnectAsync(descriptor.ControlUrl, descriptor.ControlToken, descriptor.Validators[0].Url), "is a validator");
            Array.ForEach(["network.json", "settings.json"], name => File.Copy(Path.Combine(dataDirectory, name), Path.Combine(copyDirectory, name)));
            await CheckThrowsAsync<WildgateException>(() => WildgateNetwork.AttachAsync(copyDirectory), "is a copy");
        }
        await CheckThrowsAsync<WildgateException>(() => WildgateNetwork.AttachAsync(dataDirectory), "is stopped");
        Directory.Delete(directory, recursive: true);
    }

    public static async Task SnapshotStartsANetworkWithItsRecords()
    {
        var directory = Directory.CreateTempSubdirectory().FullName;
        var (snapshotPath, exportPath) = (Path.Combine(directory, "snapshot"), Path.Combine(directory, "export"));
        var original = await WildgateNetwork.StartAsync(Options);
        await original.Client.SubmitRecordsAsync([Bet]);
        await original.SaveSnapshotAsync(snapshotPath);
        await original.ExportLogAsync(exportPath);
        await original.DisposeAsync();
        CheckEqual((false, true), (Directory.Exists(original.DataDirectory), Path.Exists(exportPath)));
        await using var restored = await WildgateNetwork.StartAsync(new() { From = snapshotPath });
        CheckEqual("table/7", (await restored.Client.ReadRecordsAsync().SingleAsync()).Key);
        await CheckThrowsAsync<WildgateException>(() => WildgateNetwork.StartAsync(new() { Scenario = "no-such-preset" }), "no-such-preset");
        Directory.Delete(directory, recursive: true);
    }

    public static async Task FailedTestShowsTheFindingsOfItsOwnKeys()
    {
        await using var fixture = new WildgateFixture { Options = Options };
        List<string> outputs = [];
        Task RunFailingTestAsync(string name, Func<WildgateTest, Task> body) => CheckThrowsAsync<FormatException>(() => fixture.RunTestAsync(async test =>
        {
            await body(test);
            throw new FormatException();
        }, outputs.Add, name));

        await RunFailingTestAsync("repeats a draw id", async test =>
        {
            await test.Client.WaitForDrawAsync(await test.Client.SubmitDrawAsync(Bet, "roll", Die));
            await test.Client.WaitForDrawAsync(await test.Client.SubmitDrawAsync(Bet, "roll", Die));
            CheckEqual(true, (await test.Network.ListFindingsAsync("table/*")).Any(finding => finding.Name == "repeated_draw_id"));
            CheckEqual(0, (await test.Network.ListSuspectedFindingsAsync(test.Key)).Count);
        });
        await RunFailingTestAsync("has no finding", test => test.Client.SubmitRecordsAsync([Bet with { Key = test.Key }]));
        CheckContains("repeated_draw_id", outputs[0]);
        CheckContains("seed", outputs[1]);
        CheckEqual(false, outputs[1].Contains("repeated_draw_id"));
    }

    public static async Task TestKeepsItsResultWithAnUnpairedSurrogateInItsNameOrKey()
    {
        await using var fixture = new WildgateFixture { Options = Options };
        foreach (var name in new[] { "a" + string.Concat(Enumerable.Repeat("\U0001F600", 300)), "name \ud83d" })
        {
            List<string> outputs = [];
            await fixture.RunTestAsync(_ => Task.CompletedTask, outputs.Add, name);
            await CheckThrowsAsync<FormatException>(() => fixture.RunTestAsync(test =>
            {
                test.AddKey("\ud83d");
                throw new FormatException();
            }, outputs.Add, name));
            CheckEqual(false, outputs.Single().Contains("the faults are unknown"));
        }
    }

    public static async Task NetworkOutlivesAGarbageCollection()
    {
        static async Task<(WildgateClient, NetworkDescriptor)> StartNetworkAsync()
        {
            var network = await WildgateNetwork.StartAsync(Options);
            return (network.Client, await network.ReadDescriptorAsync());
        }

        var (client, descriptor) = await StartNetworkAsync();
        for (var index = 0; index < 20; index++)
        {
            CheckEqual(index, (await client.SubmitRecordsAsync([Bet])).FirstPosition);
            GC.Collect();
            GC.WaitForPendingFinalizers();
        }
        CheckEqual(true, Directory.Exists(descriptor.DataDir));
    }

    public static async Task RecordsAreSavedUnchangedOrRefused()
    {
        await using var network = await WildgateNetwork.StartAsync(Options);
        var (client, emoji, integer) = (network.Client, "ana\U0001F600", BigInteger.Pow(-7, 99));
        var truncated = emoji[..4];
        Func<Task>[] calls =
        [
            () => client.SubmitRecordsAsync([new(truncated, 1)]),
            () => client.SubmitRecordsAsync([new("bet", 1, truncated)]),
            () => client.SubmitRecordsAsync([new("bet", new[] { truncated })]),
            () => client.SubmitRecordsAsync([new("bet", new Dictionary<string, int> { [truncated] = 1 }, options: JsonSerializerOptions.Default)]),
            () => client.SubmitDrawAsync(Bet, truncated, Die),
            async () => await client.ReadRecordsAsync(new() { KeyPrefix = truncated }).CountAsync(),
        ];
        foreach (var call in calls)
        {
            await CheckThrowsAsync<ArgumentException>(call, "unpaired surrogate U+D83D");
        }
        await client.SubmitRecordsAsync([new("bet", new Dictionary<string, BigInteger> { [emoji] = integer }, emoji)]);
        var record = await client.ReadRecordsAsync().SingleAsync();
        CheckEqual((emoji, integer), (record.Key, record.ParseData<Dictionary<string, BigInteger>>()[emoji]));
    }

    public static async Task EqualSerializerOptionsShareTheirMetadata()
    {
        var resolutionCount = 0;
        DefaultJsonTypeInfoResolver resolver = new() { Modifiers = { info => resolutionCount += info.Type == typeof(int[]) ? 1 : 0 } };
        JsonSerializerOptions[] allOptions = [new() { TypeInfoResolver = resolver }, new() { TypeInfoResolver = resolver }];
        int[] data = [1];
        await using var network = await WildgateNetwork.StartAsync(Options);
        await network.Client.SubmitRecordsAsync([.. allOptions.Select(options => new LogRecord("bet", data, options: options))]);
        GC.KeepAlive(allOptions);
        CheckEqual(1, resolutionCount);
    }

    public static async Task TimeoutClosesTheIdleConnections()
    {
        await using var network = await WildgateNetwork.StartAsync(Options);
        var port = new Uri((await network.ReadDescriptorAsync()).GatewayUrl).Port;
        HashSet<int> ListClientPorts() => [.. IPGlobalProperties.GetIPGlobalProperties().GetActiveTcpConnections()
            .Where(connection => connection.State == TcpState.Established && connection.RemoteEndPoint.Port == port)
            .Select(connection => connection.LocalEndPoint.Port)];

        // The writes of a network without a quorum are in flight together.
        Task[] writes;
        await using (await network.InjectFaultAsync(new(FaultType.Pause) { Validators = ValidatorSelector.All }))
        {
            writes = [.. Enumerable.Range(0, 100).Select(_ => network.Client.SubmitRecordsAsync([Bet]))];
        }
        await Task.WhenAll(writes);
        await network.StartFaultAsync(new(FaultType.LoseResponse) { Mode = "hang", Count = 1 });
        await network.Client.SubmitRecordsAsync([Bet]);
        CheckEqual(0, ListClientPorts().Count / 20);
    }

    /// <summary>Needs a network in WILDGATE_DATA_DIR with two gateways, whose first machine has stopped.</summary>
    public static async Task UseNetworkWithoutItsFirstMachine()
    {
        await using var network = await WildgateNetwork.AttachAsync();
        var error = await CheckThrowsAsync<UnconfirmedFaultException>(() => network.StartFaultAsync(new(FaultType.LoseResponse) { Count = 2 }));
        CheckEqual("127.0.41.1", error.UnreachableMachines.Single());
        await network.Client.SubmitRecordsAsync([Bet]);
        await CheckThrowsAsync<UnconfirmedFaultException>(() => network.EndFaultAsync(error.FaultId.GetValueOrDefault()));
        await CheckThrowsAsync<UnconfirmedFaultException>(() => network.InjectFaultAsync(new(FaultType.RefuseRead)));
        CheckEqual((1, 0), (await network.Client.ReadRecordsAsync().CountAsync(), (await network.ListFaultsAsync()).Count));
    }

    private sealed record Stake(ulong Wallet, long AmountCents);
}
