# Readings that survived a restore cleared `late`

**Found by:** the model tester `operator`.

**Symptom:** After a backup was extracted over its directory, a draw on a public value was not `late`.

**Cause:** The operators' later `readings.json` survived, and its readings of the abandoned chain covered new draws.

**Fix:** That of [a reading from a copy](reading-of-copy-clears-late-flag.md).

**Cost:** No further one.

**Tests:** `test_restore_keeps_stale_readings`.
