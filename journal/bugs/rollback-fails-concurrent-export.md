# A rollback made a concurrent export fail

- **Found by:** the model tester `operator`.
- **Symptom:** The export could not read a block, or reported a lost batch.
- **Cause:** The fault truncated the file that the export had open.
- **Fix:** The kept part is copied, and renamed over the log.
- **Cost:** A rollback writes half of the log, and needs that space.
- **Tests:** `test_rollback_fails_concurrent_export`.
