using System.Net.ServerSentEvents;
using System.Runtime.CompilerServices;

namespace Wildgate;

/// <summary>A response with server-sent events, whose reads fail when the server sends nothing for too long.</summary>
internal sealed class EventStream(Stream response) : Stream
{
    // An idle stream has a comment every 15 s.
    private static readonly TimeSpan IdleTimeout = TimeSpan.FromSeconds(40);

    private int finalLineFeedCount;

    public override bool CanRead => true;

    public override bool CanSeek => false;

    public override bool CanWrite => false;

    public override long Length => throw new NotSupportedException();

    public override long Position { get => throw new NotSupportedException(); set => throw new NotSupportedException(); }

    /// <summary>Yields the data of each complete event, until the connection ends, is lost or is idle.</summary>
    /// <remarks>At the end, <paramref name="skipTo"/> gets the position that the stream has reached, also without a match.</remarks>
    public static async IAsyncEnumerable<byte[]> ReadEventsAsync(HttpResponseMessage response, Action<long> skipTo, [EnumeratorCancellation] CancellationToken cancellationToken)
    {
        using (response)
        {
            using var stream = new EventStream(await response.Content.ReadAsStreamAsync(cancellationToken).ConfigureAwait(false));
            var parser = SseParser.Create(stream, (_, data) => data.ToArray());
            await foreach (var item in parser.EnumerateAsync(cancellationToken).ConfigureAwait(false))
            {
                yield return item.Data;
            }
            // The parser also takes the id of an incomplete event.
            if (long.TryParse(parser.LastEventId, out var id))
            {
                skipTo(stream.finalLineFeedCount >= 2 ? id + 1 : id);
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
            var byteCount = await response.ReadAsync(buffer, read.Token).ConfigureAwait(false);
            var textLength = buffer.Span[..byteCount].TrimEnd((byte)'\n').Length;
            finalLineFeedCount = byteCount - textLength + (textLength == 0 ? finalLineFeedCount : 0);
            return byteCount;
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
