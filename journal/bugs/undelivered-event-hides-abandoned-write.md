# An event that `break_stream` cut off hid `abandoned_write`

- **Found by:** the model tester `verdicts`.
- **Symptom:** An app that never got the event of its lost write passed.
- **Cause:** A stream's position advanced before the fault dropped the event.
- **Fix:** The observer gets the position after the last event that the faults have let through whole.
- **Cost:** One lock for each chunk of a stream.
- **Tests:** `test_undelivered_event_hides_abandoned_write` in `tests/regressions`.
