using System.Text;
using System.Text.Encodings.Web;

namespace Wildgate;

/// <summary>Escapes JSON strings, and refuses an unpaired surrogate, for which .NET's encoders substitute U+FFFD.</summary>
internal sealed class StrictEncoder : JavaScriptEncoder
{
    public static readonly StrictEncoder Instance = new();

    private static readonly UTF8Encoding StrictUtf8 = new(encoderShouldEmitUTF8Identifier: false, throwOnInvalidBytes: true);

    public override int MaxOutputCharactersPerInputCharacter => UnsafeRelaxedJsonEscaping.MaxOutputCharactersPerInputCharacter;

    public static void CheckSurrogates(ReadOnlySpan<char> text)
    {
        try
        {
            StrictUtf8.GetByteCount(text);
        }
        catch (EncoderFallbackException error)
        {
            throw new ArgumentException($"a string has the unpaired surrogate U+{(int)error.CharUnknown:X4} at index {error.Index}", error);
        }
    }

    public override unsafe int FindFirstCharacterToEncode(char* text, int textLength)
    {
        CheckSurrogates(new(text, textLength));
        return UnsafeRelaxedJsonEscaping.FindFirstCharacterToEncode(text, textLength);
    }

    public override int FindFirstCharacterToEncodeUtf8(ReadOnlySpan<byte> utf8Text) => UnsafeRelaxedJsonEscaping.FindFirstCharacterToEncodeUtf8(utf8Text);

    public override unsafe bool TryEncodeUnicodeScalar(int unicodeScalar, char* buffer, int bufferLength, out int numberOfCharactersWritten) =>
        UnsafeRelaxedJsonEscaping.TryEncodeUnicodeScalar(unicodeScalar, buffer, bufferLength, out numberOfCharactersWritten);

    public override bool WillEncode(int unicodeScalar) => UnsafeRelaxedJsonEscaping.WillEncode(unicodeScalar);
}
