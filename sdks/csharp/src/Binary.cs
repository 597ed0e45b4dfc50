using System.ComponentModel;
using System.Diagnostics;
using System.Text;

namespace Wildgate;

/// <summary>Runs the <c>wildgate</c> binary.</summary>
internal static class Binary
{
    public static Process StartProcess(IEnumerable<string> arguments)
    {
        var path = Variables.Binary ?? "wildgate";
        try
        {
            return Process.Start(new ProcessStartInfo(path, arguments) { RedirectStandardInput = true, RedirectStandardOutput = true, RedirectStandardError = true })!;
        }
        catch (Win32Exception error)
        {
            throw new WildgateException($"cannot run '{path}': {error.Message}; check PATH or WILDGATE_BINARY", error);
        }
    }

    /// <summary>Returns the command's standard output.</summary>
    public static async Task<byte[]> RunCommandAsync(string[] arguments, byte[] input, CancellationToken cancellationToken)
    {
        using var process = StartProcess(arguments);
        using var registration = cancellationToken.Register(process.Kill);
        using var output = new MemoryStream();
        var errorOutput = process.StandardError.ReadToEndAsync(CancellationToken.None);
        var outputCopy = process.StandardOutput.BaseStream.CopyToAsync(output, CancellationToken.None);
        using (var inputPipe = process.StandardInput.BaseStream)
        {
            // The write fails if the command has exited, and the exit code tells why.
            await inputPipe.WriteAsync(input, CancellationToken.None).AsTask().ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        }
        await Task.WhenAll(errorOutput, outputCopy, process.WaitForExitAsync(CancellationToken.None)).ConfigureAwait(false);
        cancellationToken.ThrowIfCancellationRequested();
        if (process.ExitCode != 0)
        {
            var text = Encoding.UTF8.GetString(output.ToArray()) + await errorOutput.ConfigureAwait(false);
            throw new WildgateException($"wildgate {arguments[0]} exited with code {process.ExitCode}: {text.Trim()}");
        }
        return output.ToArray();
    }
}

/// <summary>The environment variables. An empty one is null.</summary>
internal static class Variables
{
    public static string? Binary => GetValue("WILDGATE_BINARY");

    public static string? Url => GetValue("WILDGATE_URL");

    public static string? DataDirectory => GetValue("WILDGATE_DATA_DIR");

    public static string? ControlUrl => GetValue("WILDGATE_CONTROL_URL");

    public static string? ControlToken => GetValue("WILDGATE_CONTROL_TOKEN");

    public static string? WriteToken => GetValue("WILDGATE_WRITE_TOKEN");

    public static bool IsInsideRun => Url is not null && DataDirectory is not null;

    private static string? GetValue(string name) => Environment.GetEnvironmentVariable(name) is { Length: > 0 } value ? value : null;
}
