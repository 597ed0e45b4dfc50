# A short fault missed a slow retry loop

- **Found by:** the model tester `retries`.
- **Symptom:** Twelve refusals of one key, 0.15 s apart, gave no `retry_storm`.
- **Cause:** The [fix for slow loops](slow-retry-loop-is-no-retry-storm.md) counted the repeats of each `Retry-After` separately.
- **Fix:** Nine refusals without a pause are a storm if the admitted attempt follows without one too.
- **Cost:** Waiting tasks can have the finding until they have got their answers.
- **Tests:** `test_short_fault_misses_slow_retry_loop` in `tests/regressions`; `loop_is_a_storm_after_nine_refusals_without_a_window`.
