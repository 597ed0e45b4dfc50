using System.Text;
using System.Text.Encodings.Web;
using System.Text.Json;
using System.Text.Json.Serialization;

namespace Wildgate;

/// <summary>The JSON conventions of the HTTP API.</summary>
internal static class Json
{
    private const int MaxExcerptBytes = 80;

    // A record's data has up to 100 levels, and the serializer's default is 64.
    private const int MaxDepth = 128;

    /// <summary>The default for a record's data.</summary>
    public static readonly JsonSerializerOptions DataOptions = new(JsonSerializerOptions.Web) { MaxDepth = MaxDepth };

    public static readonly JsonSerializerOptions Options = new()
    {
        PropertyNamingPolicy = JsonNamingPolicy.SnakeCaseLower,
        DefaultIgnoreCondition = JsonIgnoreCondition.WhenWritingNull,
        Encoder = JavaScriptEncoder.UnsafeRelaxedJsonEscaping,
        RespectNullableAnnotations = true,
        RespectRequiredConstructorParameters = true,
        MaxDepth = MaxDepth,
        Converters = { new JsonStringEnumConverter(JsonNamingPolicy.SnakeCaseLower) },
    };

    public static byte[] Encode<T>(T value) => JsonSerializer.SerializeToUtf8Bytes(value, Options);

    /// <summary><paramref name="source"/> names the text's origin in the error.</summary>
    public static T Parse<T>(ReadOnlySpan<byte> text, string source)
    {
        try
        {
            return JsonSerializer.Deserialize<T>(text, Options) ?? throw new JsonException("the value is null");
        }
        catch (JsonException error)
        {
            var excerpt = Encoding.UTF8.GetString(text[..Math.Min(text.Length, MaxExcerptBytes)]);
            throw new WildgateException($"{source} returned '{excerpt}'; expected JSON for {typeof(T).Name}: {error.Message}", error);
        }
    }

    public static T? ParseOrDefault<T>(ReadOnlySpan<byte> text)
    {
        try
        {
            return JsonSerializer.Deserialize<T>(text, Options);
        }
        catch (JsonException)
        {
            return default;
        }
    }
}
