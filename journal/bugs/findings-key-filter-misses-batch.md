# `findings --key` matched only a request's first key

- **Found by:** the model tester `verdicts`.
- **Symptom:** The command exited with 0 for the second key of a duplicated request.
- **Cause:** A description kept one key. `retry_storm` had the same mistake.
- **Fix:** Both keep the keys of all records.
- **Cost:** Memory for those keys.
- **Tests:** `test_findings_key_filter_misses_batch` in `tests/regressions`; `finding_has_its_request_and_is_selected_by_key`.
