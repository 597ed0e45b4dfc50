# A slow inquiry hid an `abandoned_write` after `final=true`

- **Found by:** the model tester `margins`, when `test_final_query_hides_later_abandoned_write` failed once in repeated runs.
- **Symptom:** `findings.json` had an unchecked request instead of the finding.
- **Cause:** The exit's age was measured when an inquiry was sent, and the attempt's age when it was answered. An attempt that followed the exit by less than that latency counted as earlier.
- **Fix:** The supervisor keeps the lowest upper bound of the exit's time on each node's clock. The final query's own inquiry gives one that precedes its response.
- **Rejected:** Measuring the exit's age after the answer. An attempt just before the exit would then count as later, which gives a correct app a finding.
- **Cost:** A backward step of the clock [gave a false finding](clock-step-gives-abandoned-write.md).
- **Tests:** `test_slow_inquiry_hides_abandoned_write_after_final_query` in `tests/regressions`.
