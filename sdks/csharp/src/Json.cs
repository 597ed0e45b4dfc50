using System.Globalization;
using System.Numerics;
using System.Runtime.CompilerServices;
using System.Text;
using System.Text.Json;
using System.Text.Json.Serialization;

namespace Wildgate;

/// <summary>The JSON conventions of the HTTP API.</summary>
internal static class Json
{
    private const int MaxExcerptBytes = 80;

    // A record's data has up to 100 levels, and the serializer's default is 64.
    private const int MaxDepth = 128;

    private static readonly JsonSerializerOptions DefaultDataOptions = new(JsonSerializerOptions.Web) { MaxDepth = MaxDepth };
    private static readonly ConditionalWeakTable<JsonSerializerOptions, JsonSerializerOptions> ExactDataOptions = [];

    public static readonly JsonSerializerOptions Options = new()
    {
        PropertyNamingPolicy = JsonNamingPolicy.SnakeCaseLower,
        DefaultIgnoreCondition = JsonIgnoreCondition.WhenWritingNull,
        Encoder = StrictEncoder.Instance,
        RespectNullableAnnotations = true,
        RespectRequiredConstructorParameters = true,
        MaxDepth = MaxDepth,
        Converters = { new JsonStringEnumConverter(JsonNamingPolicy.SnakeCaseLower) },
    };

    /// <summary>Extends the caller's options, so that they change no string or integer of a record's data.</summary>
    public static JsonSerializerOptions GetDataOptions(JsonSerializerOptions? options) => ExactDataOptions.GetValue(
        options ?? DefaultDataOptions, original => new(original) { Encoder = StrictEncoder.Instance, Converters = { BigIntegerConverter.Instance } });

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

    /// <summary>The serializer would save the properties of a <see cref="BigInteger"/> instead of its value.</summary>
    private sealed class BigIntegerConverter : JsonConverter<BigInteger>
    {
        // The serializer shares its metadata between equal options, and compares their converters by reference.
        public static readonly BigIntegerConverter Instance = new();

        public override BigInteger Read(ref Utf8JsonReader reader, Type typeToConvert, JsonSerializerOptions options) =>
            BigInteger.TryParse(JsonElement.ParseValue(ref reader).GetRawText(), CultureInfo.InvariantCulture, out var value)
                ? value
                : throw new JsonException("the value is not an integer");

        public override void Write(Utf8JsonWriter writer, BigInteger value, JsonSerializerOptions options) =>
            writer.WriteRawValue(value.ToString(CultureInfo.InvariantCulture));
    }
}
