using System.Collections.Concurrent;
using System.Diagnostics;
using System.Text;

namespace Wildgate;

/// <summary>A <c>wildgate up</c> that stops when its standard input closes, as it does when this process dies.</summary>
internal sealed class Supervisor
{
    private const string WarningPrefix = "warning: ";
    private const int MaxErrorLineCount = 200;
    private static readonly TimeSpan StopTimeout = TimeSpan.FromSeconds(30);

    // The finalizer of an unreachable process would close its standard input.
    private static readonly ConcurrentDictionary<Process, bool> RunningProcesses = new();

    private readonly Process process;
    private readonly Task<string> errorOutput;
    private readonly Lazy<Task> stop;

    public Supervisor(NetworkOptions options)
    {
        process = Binary.StartProcess(["up", "--json", "--exit-on-stdin-close", .. options.FormatArguments()]);
        RunningProcesses[process] = true;
        errorOutput = ReadErrorOutputAsync(process.StandardError, options.OnWarning);
        stop = new(StopProcessAsync);
    }

    /// <summary>Returns the descriptor, which <c>up --json</c> prints as one line when the network is ready.</summary>
    public async Task<NetworkDescriptor> WaitUntilReadyAsync(TimeSpan timeout, CancellationToken cancellationToken)
    {
        string? line;
        try
        {
            line = await process.StandardOutput.ReadLineAsync(CancellationToken.None).AsTask()
                .WaitAsync(new Deadline(timeout).Remaining, cancellationToken).ConfigureAwait(false);
        }
        catch (TimeoutException)
        {
            throw new TimeoutException($"the network was not ready within {timeout.TotalSeconds} s");
        }
        if (line is not null)
        {
            return Json.Parse<NetworkDescriptor>(Encoding.UTF8.GetBytes(line), "wildgate up");
        }
        await process.WaitForExitAsync(cancellationToken).ConfigureAwait(false);
        throw new WildgateException($"wildgate up exited with code {process.ExitCode}: {await errorOutput.WaitAsync(cancellationToken).ConfigureAwait(false)}");
    }

    public Task StopAsync() => stop.Value;

    /// <summary>Reads to the end, because a full pipe would block the supervisor, and returns the last lines.</summary>
    private static async Task<string> ReadErrorOutputAsync(StreamReader reader, Action<string> onWarning)
    {
        Queue<string> lines = [];
        while (await reader.ReadLineAsync().ConfigureAwait(false) is { } line)
        {
            if (line.StartsWith(WarningPrefix, StringComparison.Ordinal))
            {
                onWarning(line[WarningPrefix.Length..]);
            }
            lines.Enqueue(line);
            if (lines.Count > MaxErrorLineCount)
            {
                lines.Dequeue();
            }
        }
        return string.Join('\n', lines).Trim();
    }

    private async Task StopProcessAsync()
    {
        using (process)
        {
            RunningProcesses.TryRemove(process, out _);
            process.StandardInput.Close();
            using var timeout = new CancellationTokenSource(StopTimeout);
            using var registration = timeout.Token.Register(process.Kill);
            await process.WaitForExitAsync(CancellationToken.None).ConfigureAwait(false);
        }
    }
}
