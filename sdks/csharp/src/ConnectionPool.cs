using System.Text;

namespace Wildgate;

/// <summary>The connections to one server, which are replaced together. Thread-safe.</summary>
internal sealed class ConnectionPool : IDisposable
{
    private readonly Lock stateLock = new();
    private Generation current = new();
    private bool isDisposed;

    public Generation AcquireGeneration()
    {
        lock (stateLock)
        {
            ObjectDisposedException.ThrowIf(isDisposed, this);
            current.RequestCount++;
            return current;
        }
    }

    /// <summary>With <paramref name="isReplaced"/>, the generation's connections are closed once it has no request.</summary>
    public void ReleaseGeneration(Generation generation, bool isReplaced)
    {
        lock (stateLock)
        {
            if (isReplaced && generation == current && !isDisposed)
            {
                current = new();
            }
            if (--generation.RequestCount == 0 && generation != current)
            {
                generation.Invoker.Dispose();
            }
        }
    }

    public void Dispose()
    {
        lock (stateLock)
        {
            isDisposed = true;
            current.Invoker.Dispose();
        }
    }

    internal sealed class Generation
    {
        public HttpMessageInvoker Invoker { get; } = new(new SocketsHttpHandler
        {
            AllowAutoRedirect = false,
            UseProxy = false,
            UseCookies = false,
            MaxResponseDrainSize = 0,
            RequestHeaderEncodingSelector = (_, _) => Encoding.UTF8,
        });

        public int RequestCount { get; set; }
    }
}
