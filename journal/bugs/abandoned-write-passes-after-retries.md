# An app that retried, gave up and exited passed

- **Found by:** the model tester `verdicts`.
- **Symptom:** After three lost responses and an exit, the run had no finding and nothing unchecked.
- **Cause:** A write that the app could still retry was `Undecided`, and a final list counted that nowhere. A write with an open retry and no probe was even `Correct`.
- **Fix:** In a final list, every judgement but `Correct` and `Defect` counts as unchecked, unless its name is ignored.
- **Cost:** An app that exits during its retries is inconclusive.
- **Tests:** `test_abandoned_write_passes_after_retries` in `tests/regressions`; `write_that_is_still_being_retried_is_not_abandoned`, which had asserted the defect.
