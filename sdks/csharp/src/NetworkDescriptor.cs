using System.Globalization;
using System.Runtime.InteropServices;

namespace Wildgate;

public sealed record NodeDescriptor(int Index, string Url, int? Pid = null);

public sealed record ValidatorDescriptor(int Index, string Url, IReadOnlyList<Behavior> Behaviors, int? Pid = null);

public sealed record MachineDescriptor(string Host, string ControlUrl);

/// <summary>The content of <c>network.json</c>: how clients find a running network.</summary>
public sealed partial record NetworkDescriptor
{
    public required string NetworkId { get; init; }

    public string? InstanceId { get; init; }

    public string? DataDir { get; init; }

    public string? DirectoryInode { get; init; }

    public string? DirectoryDevice { get; init; }

    public required ulong Seed { get; init; }

    public required long BeaconLag { get; init; }

    /// <summary>Null if the network is stopped.</summary>
    public int? SupervisorPid { get; init; }

    public required string ControlUrl { get; init; }

    public required string ControlToken { get; init; }

    public required string DashboardUrl { get; init; }

    public required string GatewayUrl { get; init; }

    public IReadOnlyList<string> GatewayUrls { get; init; } = [];

    public string? WriteToken { get; init; }

    public required IReadOnlyList<NodeDescriptor> Gateways { get; init; }

    public required IReadOnlyList<ValidatorDescriptor> Validators { get; init; }

    public required IReadOnlyList<NodeDescriptor> Operators { get; init; }

    public required IReadOnlyList<MachineDescriptor> Machines { get; init; }

    /// <summary>Omits the tokens.</summary>
    public override string ToString() => $"seed {Seed}, {Validators.Count} validators";

    internal static async Task<NetworkDescriptor> ReadFileAsync(string dataDirectory, CancellationToken cancellationToken)
    {
        var path = Path.Combine(dataDirectory, "network.json");
        return File.Exists(path)
            ? Json.Parse<NetworkDescriptor>(await File.ReadAllBytesAsync(path, cancellationToken).ConfigureAwait(false), path)
            : throw new WildgateException($"{path} does not exist; start a network with `wildgate up`");
    }

    /// <summary>Refuses a supervisor's directory whose URLs may be those of another network.</summary>
    internal void CheckDirectory(string dataDirectory)
    {
        if (SupervisorPid is null && Machines.Count == 1)
        {
            throw new WildgateException($"the network in {dataDirectory} is stopped; start it with `wildgate up`");
        }
        // Another system sees the directory through a file share, with other numbers.
        if (OperatingSystem.IsLinux() && ReadFileIdentity(dataDirectory) is var (inode, device)
            && ((DirectoryInode ?? inode) != inode || (DirectoryDevice ?? device) != device))
        {
            throw new WildgateException($"{dataDirectory} is a copy of a running network's directory; restore it with `wildgate up --from`");
        }
    }

    /// <summary>.NET has no API for an inode. Unlike that of <c>stat</c>, the layout of <c>struct statx</c> is the same on every architecture.</summary>
    private static (string Inode, string Device) ReadFileIdentity(string path)
    {
        const int CurrentDirectory = -100, InodeMask = 0x100, StructSize = 256, InodeOffset = 32, MajorOffset = 136, MinorOffset = 140;
        var buffer = new byte[StructSize];
        if (CallStatx(CurrentDirectory, path, 0, InodeMask, buffer) != 0)
        {
            throw new WildgateException($"statx of {path} failed: {Marshal.GetLastPInvokeErrorMessage()}");
        }
        ulong major = BitConverter.ToUInt32(buffer, MajorOffset), minor = BitConverter.ToUInt32(buffer, MinorOffset);
        // The encoding of makedev(3).
        var device = ((major & ~0xfffUL) << 32) | ((major & 0xfff) << 8) | ((minor & ~0xffUL) << 12) | (minor & 0xff);
        return (BitConverter.ToUInt64(buffer, InodeOffset).ToString(CultureInfo.InvariantCulture), device.ToString(CultureInfo.InvariantCulture));
    }

    [LibraryImport("libc", EntryPoint = "statx", StringMarshalling = StringMarshalling.Utf8, SetLastError = true)]
    private static partial int CallStatx(int directory, string path, int flags, uint mask, [Out] byte[] buffer);
}
