# C# saved U+FFFD for an unpaired surrogate

- **Found by:** a model tester.
- **Symptom:** Two keys that were cut inside different emoji became one. A `BigInteger` was saved as an object of its properties.
- **Cause:** `System.Text.Json` and `Uri.EscapeDataString` substitute silently.
- **Fix:** An encoder refuses such a string. A converter for `string` would miss `char`, `JsonNode` and the app's own converters. `BigInteger` has a converter.
- **Cost:** The SDK is compiled with `AllowUnsafeBlocks`. C# cannot save such data, which Python and TypeScript escape.
- **Tests:** `RecordsAreSavedUnchangedOrRefused`.
