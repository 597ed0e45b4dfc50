# With a full disk, the retry of a saved write got 503

- **Found by:** the model tester `gateway`.
- **Symptom:** Retries got their receipts until the next checkpoint did not fit in `idempotency.index`.
- **Cause:** Any write error removed the index from the write table, although it was intact.
- **Fix:** After a failed update the index stays in use, new writes are refused, and the update is tried again.
- **Cost:** None.
- **Tests:** `test_full_disk_refuses_saved_retry`.
