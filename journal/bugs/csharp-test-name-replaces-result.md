# In C#, a test's name could replace its result

- **Found by:** a model tester.
- **Symptom:** `RunTestAsync` threw `ArgumentException` for a name with an unpaired surrogate, or with an emoji across its 500th character.
- **Cause:** The encoder that protects records also encodes the report of a test. A key from `AddKey` had the same effect.
- **Fix:** The report has U+FFFD for such a surrogate, in the name and in the keys.
- **Cost:** None.
- **Tests:** `TestKeepsItsResultWithAnUnpairedSurrogateInItsNameOrKey`.
