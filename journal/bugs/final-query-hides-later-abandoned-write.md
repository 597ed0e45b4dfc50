# `final=true` hid a later `abandoned_write`

- **Found by:** the model tester `stalls`.
- **Symptom:** `findings.json` had an unchecked request instead of the finding.
- **Cause:** The time of the reported exit was never cleared.
- **Fix:** A lost attempt that starts after it clears it.
- **Cost:** None.
- **Tests:** `test_final_query_hides_later_abandoned_write` in `tests/regressions`.
