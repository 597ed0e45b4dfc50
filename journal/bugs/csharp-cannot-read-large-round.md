# One draw with a round of 2^63 or more stopped every C# reader

- **Found by:** a model tester.
- **Symptom:** Each page and stream with that record threw.
- **Cause:** The round was a `long`, and the gateway accepts any `u64`.
- **Fix:** `Draw.Round` and `DrawRequest.Round` are `ulong`. A refusal at the gateway would not help the logs that have such a record, and clamping would be a wrong answer.
- **Cost:** Programs that use those two as a `long` need a cast.
- **Tests:** The conformance case "a draw may have any unsigned round".
