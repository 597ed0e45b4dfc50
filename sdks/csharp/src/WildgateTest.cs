using System.Diagnostics;
using System.Security.Cryptography;
using System.Text;
using System.Text.RegularExpressions;

namespace Wildgate;

/// <summary>One test on a shared network. <see cref="WildgateFixture.RunTestAsync"/> creates it, or a framework's setup hook does.</summary>
public sealed partial class WildgateTest
{
    // The control API takes a body of 64 KiB, and JSON spends up to 6 bytes on one of a key or a name.
    private const int MaxTotalKeyBytes = 8_000;
    private const int MaxNameLength = 500;
    private const int MaxKeyPrefixLength = 60;

    private static readonly AsyncLocal<WildgateTest?> Current = new();

    private readonly string name;
    private readonly Stopwatch stopwatch = Stopwatch.StartNew();
    private readonly HashSet<string> keys = [];
    private int keyByteCount;

    public WildgateTest(WildgateNetwork network, string name)
    {
        (Network, this.name) = (network, ReplaceUnpairedSurrogates(name[..Math.Min(name.Length, MaxNameLength)]));
        var prefix = SeparatorPattern.Replace(name, "_");
        var hash = Convert.ToHexStringLower(SHA256.HashData(Encoding.UTF8.GetBytes(name)));
        Key = $"{prefix[..Math.Min(prefix.Length, MaxKeyPrefixLength)].Trim('_')}-{hash[..8]}";
        AddKey($"{Key}*");
    }

    public WildgateNetwork Network { get; }

    public WildgateClient Client => Network.Client;

    /// <summary>A record key for this test alone, the same in every run. Any key that starts with it is also the test's.</summary>
    public string Key { get; }

    [GeneratedRegex("[^A-Za-z0-9_]+")]
    private static partial Regex SeparatorPattern { get; }

    /// <summary>Attributes another record key to this test. A trailing <c>*</c> matches a prefix.</summary>
    public void AddKey(string key)
    {
        lock (keys)
        {
            if (keyByteCount < MaxTotalKeyBytes && keys.Add(ReplaceUnpairedSurrogates(key)))
            {
                keyByteCount += Encoding.UTF8.GetByteCount(key) + 1;
            }
        }
    }

    /// <summary>Adds each key that any client writes or filters by inside <paramref name="body"/>.</summary>
    public async Task TrackKeysAsync(Func<Task> body)
    {
        Current.Value = this;
        await body().ConfigureAwait(false);
    }

    /// <summary>Names the test in the network's reports. For a failed test, returns the seed and its faults and findings.</summary>
    public async Task<string?> FinishTestAsync(bool isFailed, CancellationToken cancellationToken = default)
    {
        string[] reportedKeys;
        lock (keys)
        {
            reportedKeys = [.. keys];
        }
        try
        {
            return await Network.ReportTestAsync(name, reportedKeys, stopwatch.Elapsed, isFailed, cancellationToken).ConfigureAwait(false);
        }
        // The test's own result must not be replaced.
        catch (WildgateException error)
        {
            return isFailed ? $"{Network}; the faults are unknown: {error.Message}" : null;
        }
    }

    /// <summary>The JSON encoder refuses them, and a report must not fail its test.</summary>
    private static string ReplaceUnpairedSurrogates(string text) => Encoding.UTF8.GetString(Encoding.UTF8.GetBytes(text));

    internal static void NoteKey(string? key)
    {
        if (key is not null)
        {
            Current.Value?.AddKey(key);
        }
    }
}
