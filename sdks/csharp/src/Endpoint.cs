using System.Net;
using System.Net.Http.Headers;
using System.Text;
using System.Text.Json;
using System.Text.RegularExpressions;

namespace Wildgate;

/// <summary>A header whose value is null is omitted.</summary>
internal sealed record Request(HttpMethod Method, string Path, byte[]? Body = null, (string Name, string? Value)[]? Headers = null)
{
    /// <summary>Gets the headers of a response with any status, and throws to discard it.</summary>
    public Func<HttpResponseHeaders, Task>? CheckResponseAsync { get; init; }
}

/// <summary>Single attempts of HTTP requests to one server. Thread-safe.</summary>
internal sealed class Endpoint : IDisposable
{
    private readonly (string Name, string? Value)[] headers;
    private readonly string requestUrl;
    private readonly ConnectionPool connectionPool = new();

    public Endpoint(string url, string? token, string? instanceId, string? clientName = null)
    {
        requestUrl = url.TrimEnd('/');
        Url = Regex.Replace(requestUrl, "(?s)^(https?://)?.*@", "$1");
        if (!Uri.TryCreate(url, UriKind.Absolute, out var uri) || uri.Scheme is not ("http" or "https"))
        {
            throw new ArgumentException($"'{Url}' is not an http or https URL", nameof(url));
        }
        headers =
        [
            ("User-Agent", "wildgate-sdk"),
            ("Authorization", string.IsNullOrEmpty(token) ? null : $"Bearer {CheckHeaderValue("Token", token.Trim())}"),
            ("Wildgate-Instance", CheckHeaderValue("InstanceId", instanceId)),
            ("Wildgate-Client", CheckHeaderValue("Name", clientName)),
        ];
    }

    /// <summary>For messages. It omits all before the last <c>@</c>, since an unescaped password can have any character.</summary>
    public string Url { get; }

    /// <summary>HTTP would remove the spaces, and UTF-8 would replace a surrogate, so two different values would become one.</summary>
    public static string? CheckHeaderValue(string name, string? value) =>
        value is null || (value.Trim(' ') == value && !value.Any(character => character is < ' ' or '\x7f') && Encoding.UTF8.GetString(Encoding.UTF8.GetBytes(value)) == value)
            ? value
            : throw new ArgumentException($"{name} has a control character, an unpaired surrogate, or a leading or trailing space");

    public void Dispose() => connectionPool.Dispose();

    public void ReplaceConnections() => connectionPool.ReleaseGeneration(connectionPool.AcquireGeneration(), isReplaced: true);

    public Task<T> RequestJsonAsync<T>(Request request, TimeSpan timeout, CancellationToken cancellationToken) =>
        SendRequestAsync(request, timeout, async (response, attemptToken) =>
        {
            using (response)
            {
                var body = await ReadBodyAsync(response, mustBeJson: true, attemptToken).ConfigureAwait(false);
                return Json.Parse<T>(body, $"{request.Method} {Url}{request.Path}");
            }
        }, cancellationToken);

    /// <summary><paramref name="timeout"/> applies until the headers have arrived.</summary>
    public Task<HttpResponseMessage> OpenStreamAsync(Request request, TimeSpan timeout, CancellationToken cancellationToken) =>
        SendRequestAsync(request, timeout, (response, _) => Task.FromResult(response), cancellationToken);

    private async Task<T> SendRequestAsync<T>(
        Request request, TimeSpan timeout, Func<HttpResponseMessage, CancellationToken, Task<T>> readResponse, CancellationToken cancellationToken)
    {
        // The handler would silently resend a request that has no content, so every request has one.
        var content = new TrackedContent(request.Body ?? []) { Headers = { ContentType = new("application/json") } };
        using var message = new HttpRequestMessage(request.Method, requestUrl + request.Path) { Content = content };
        foreach (var (name, value) in (request.Headers ?? []).Concat(headers).Where(header => header.Value is not null).DistinctBy(header => header.Name))
        {
            message.Headers.TryAddWithoutValidation(name, value);
        }
        using var attempt = CancellationTokenSource.CreateLinkedTokenSource(cancellationToken);
        attempt.CancelAfter(timeout);
        var (generation, isTimeout) = (connectionPool.AcquireGeneration(), false);
        try
        {
            var response = await generation.Invoker.SendAsync(message, attempt.Token).ConfigureAwait(false);
            try
            {
                await (request.CheckResponseAsync?.Invoke(response.Headers) ?? Task.CompletedTask).ConfigureAwait(false);
            }
            catch
            {
                response.Dispose();
                throw;
            }
            return response.IsSuccessStatusCode
                ? await readResponse(response, attempt.Token).ConfigureAwait(false)
                : throw await ReadProblemAsync(response, attempt.Token).ConfigureAwait(false);
        }
        catch (Exception error) when (error is HttpRequestException or IOException or OperationCanceledException)
        {
            cancellationToken.ThrowIfCancellationRequested();
            isTimeout = attempt.IsCancellationRequested;
            var cause = isTimeout ? $"timed out after {timeout.TotalSeconds:0.###} s" : error.GetBaseException().Message;
            throw new ConnectionException($"{request.Method} {Url}{request.Path} got no response: {cause}", error) { WasSent = content.WasSent, IsTimeout = isTimeout };
        }
        finally
        {
            // After a timeout the idle connections may be dead too.
            connectionPool.ReleaseGeneration(generation, isReplaced: isTimeout);
        }
    }

    private static async Task<byte[]> ReadBodyAsync(HttpResponseMessage response, bool mustBeJson, CancellationToken cancellationToken)
    {
        var isFramed = response.Content.Headers.ContentLength is not null || response.Headers.TransferEncodingChunked == true;
        var body = await response.Content.ReadAsByteArrayAsync(cancellationToken).ConfigureAwait(false);
        var isTruncated = mustBeJson && !isFramed && body is [] or [(byte)'{', ..] && Json.ParseOrDefault<JsonElement?>(body) is null;
        return isTruncated ? throw new IOException("the connection closed before the end of the response") : body;
    }

    /// <summary>A proxy answers with its own kind of body, and may give <c>Retry-After</c> as a date.</summary>
    private static async Task<ApiException> ReadProblemAsync(HttpResponseMessage response, CancellationToken cancellationToken)
    {
        using (response)
        {
            // Only the body of a 422 tells whether the key's write is saved.
            var body = await ReadBodyAsync(response, response.StatusCode == HttpStatusCode.UnprocessableEntity, cancellationToken).ConfigureAwait(false);
            var (status, problem) = ((int)response.StatusCode, Json.ParseOrDefault<Problem>(body));
            if (status is 500 or 503 && (problem?.Title is null || problem.Status != status))
            {
                // Only the gateway's own 503 proves that it has not admitted a write. A proxy's 500 is a lost connection.
                (status, problem) = (502, new($"a proxy answered {status} {problem?.Detail ?? response.ReasonPhrase}"));
            }
            problem ??= new($"{response.ReasonPhrase} {response.Headers.Location}".Trim());
            var retryAfter = response.Headers.RetryAfter;
            return new(status, problem.Detail, problem.Code, problem.Receipt)
            {
                FirstPosition = problem.FirstPosition,
                RetryAfter = retryAfter?.Delta ?? (retryAfter?.Date - DateTimeOffset.UtcNow) ?? TimeSpan.Zero,
            };
        }
    }

    private sealed record Problem(
        string Detail, string? Code = null, Receipt? Receipt = null, long? FirstPosition = null, string? Title = null, int? Status = null);

    /// <summary>The handler serializes the content only once it has a connection.</summary>
    private sealed class TrackedContent(byte[] body) : HttpContent
    {
        public bool WasSent { get; private set; }

        protected override Task SerializeToStreamAsync(Stream stream, TransportContext? context) => SerializeToStreamAsync(stream, context, default);

        protected override Task SerializeToStreamAsync(Stream stream, TransportContext? context, CancellationToken cancellationToken)
        {
            WasSent = true;
            return stream.WriteAsync(body, cancellationToken).AsTask();
        }

        protected override bool TryComputeLength(out long length)
        {
            length = body.Length;
            return true;
        }
    }
}
