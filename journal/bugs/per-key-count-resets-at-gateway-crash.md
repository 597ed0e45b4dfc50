# `per_key` counts started again after a gateway crash

- **Found by:** the model tester `verdicts`.
- **Symptom:** A key with a `count` of 1 was selected twice.
- **Cause:** The counters were in the gateway's process.
- **Fix:** They are in the [counter file](fault-count-resets-after-gateway-crash.md).
- **Cost:** None further.
- **Tests:** `test_per_key_count_resets_at_gateway_crash` in `tests/regressions`.
