using System.Net.ServerSentEvents;
using System.Runtime.CompilerServices;

namespace Wildgate;

/// <summary>A response with server-sent events, whose reads fail when the server sends nothing for too long.</summary>
internal sealed class EventStream(Stream response) : Stream
{
    // An idle stream has a comment every 15 s.
    private static readonly TimeSpan IdleTimeout = TimeSpan.FromSeconds(40);

    public override bool CanRead => true;

    public override bool CanSeek => false;

    public override bool CanWrite => false;

    public override long Length => throw new NotSupportedException();

    public override long Position { get => throw new NotSupportedException(); set => throw new NotSupportedException(); }

    /// <summary>Yields the data of each complete event, until the connection ends, is lost or is idle.</summary>
    public static async IAsyncEnumerable<byte[]> ReadEventsAsync(HttpResponseMessage response, [EnumeratorCancellation] CancellationToken cancellationToken)
    {
        using (response)
        {
            using var stream = new EventStream(await response.Content.ReadAsStreamAsync(cancellationToken).ConfigureAwait(false));
            await foreach (var item in SseParser.Create(stream, (_, data) => data.ToArray()).EnumerateAsync(cancellationToken).ConfigureAwait(false))
            {
                yield return item.Data;
            }
        }
    }

    /// <summary>Reports a failure as the end of the stream, at which the parser drops an incomplete event.</summary>
    public override async ValueTask<int> ReadAsync(Memory<byte> buffer, CancellationToken cancellationToken = default)
    {
        using var read = CancellationTokenSource.CreateLinkedTokenSource(cancellationToken);
        read.CancelAfter(IdleTimeout);
        try
        {
            return await response.ReadAsync(buffer, read.Token).ConfigureAwait(false);
        }
        catch (Exception error) when (error is IOException or OperationCanceledException)
        {
            cancellationToken.ThrowIfCancellationRequested();
            return 0;
        }
    }

    public override int Read(byte[] buffer, int offset, int count) => throw new NotSupportedException();

    public override void Write(byte[] buffer, int offset, int count) => throw new NotSupportedException();

    public override long Seek(long offset, SeekOrigin origin) => throw new NotSupportedException();

    public override void SetLength(long value) => throw new NotSupportedException();

    public override void Flush() => throw new NotSupportedException();
}
