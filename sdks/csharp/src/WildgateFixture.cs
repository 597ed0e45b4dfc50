using System.Runtime.CompilerServices;

namespace Wildgate;

/// <summary>
/// One network for many tests of any framework: that of the enclosing <c>wildgate run</c> or of <c>WILDGATE_CONTROL_URL</c>,
/// or else one that starts with the first test and stops when the fixture is disposed.
/// </summary>
public class WildgateFixture : IDisposable, IAsyncDisposable
{
    private readonly Lazy<Task<WildgateNetwork>> network;

    public WildgateFixture() => network = new(() => WildgateNetwork.AttachOrStartAsync(Options));

    /// <summary>The options of a network that the fixture starts.</summary>
    public NetworkOptions Options { get; init; } = new();

    public Task<WildgateNetwork> GetNetworkAsync() => network.Value;

    /// <summary>Runs a test with its own key. If it throws, writes the seed and its faults and findings, and rethrows.</summary>
    /// <param name="body">The test.</param>
    /// <param name="writeOutput">Gets the diagnostics. The default is <see cref="Console.WriteLine(string)"/>.</param>
    /// <param name="name">It determines the key, so give each case of a parameterized test its own.</param>
    /// <param name="filePath">Its file name distinguishes tests that have the same name.</param>
    public async Task RunTestAsync(
        Func<WildgateTest, Task> body, Action<string>? writeOutput = null, [CallerMemberName] string name = "", [CallerFilePath] string filePath = "")
    {
        // The test's body keeps the framework's SynchronizationContext.
        var test = new WildgateTest(await GetNetworkAsync().ConfigureAwait(true), $"{Path.GetFileNameWithoutExtension(filePath)}.{name}");
        try
        {
            await test.TrackKeysAsync(() => body(test)).ConfigureAwait(true);
        }
        catch
        {
            if (await test.FinishTestAsync(isFailed: true).ConfigureAwait(true) is { } diagnostics)
            {
                (writeOutput ?? Console.WriteLine)(diagnostics);
            }
            throw;
        }
        await test.FinishTestAsync(isFailed: false).ConfigureAwait(false);
    }

    public async ValueTask DisposeAsync()
    {
        GC.SuppressFinalize(this);
        if (network.IsValueCreated)
        {
            // The tests have reported a failed start.
            await ((Task)network.Value).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
            if (network.Value.IsCompletedSuccessfully)
            {
                await network.Value.Result.DisposeAsync().ConfigureAwait(false);
            }
        }
    }

    public void Dispose()
    {
        GC.SuppressFinalize(this);
        DisposeAsync().AsTask().GetAwaiter().GetResult();
    }
}
