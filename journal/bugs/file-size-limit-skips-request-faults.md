# A file size limit made request faults skip requests

- **Found by:** the model tester `requests`.
- **Symptom:** With `RLIMIT_FSIZE` at 20 MB, `app-suite` refused 24 of 40 first writes, and the run passed. 0.3.0 refused all.
- **Cause:** The limit also applies to the sparse file of the shared counters, whose offsets reached 32 MiB. A failed write selected nothing.
- **Fix:** The supervisor sizes the table to fit the limit. If a write still fails, its request counts as unchecked.
- **Cost:** Under a limit, the table holds one counter for each 16 bytes of it.
- **Tests:** `test_file_size_limit_skips_request_faults` in `tests/regressions`.
