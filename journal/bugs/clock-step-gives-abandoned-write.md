# A step of the wall clock gave a false `abandoned_write`

- **Found by:** the model tester `fetches`.
- **Symptom:** A receipt was lost, the clock stepped back by 1 or 5 s before the next inspection, and the app sent `final=true`. After `down` 12 s later, `findings.json` had the finding instead of an unchecked request.
- **Cause:** The supervisor compares the attempt's start, from before the step, with the [bound of the exit](slow-inquiry-hides-abandoned-write-after-final-query.md), from after it. The attempt seems to follow the exit, so it discards the exit.
- **Fix:** The supervisor also extrapolates the exit's time from each node's last answer before it. If that proves a step back, an attempt must follow the exit on both clocks.
  An attempt whose start is ahead of its node's clock never discards the exit, which covers a step before the first inspection.
- **Cost:** After such a step, a write that the app loses within the step's size after its `final=true` counts as unchecked in `findings.json`.
  The model tester `notaries` showed the same for a write 8 s after that request, if the clock steps back before the next inspection. That regression stays, since it gives no false finding.
  A step within the last inquiry's round trip, or before the first inspection, is not detected if the next answer is delayed by more than the step.
- **Tests:** `test_clock_step_gives_abandoned_write` in `tests/regressions`; `step_back_of_the_clock_moves_no_attempt_after_the_exit`.

**Closed** by [the trace's checker](../trace-checker.md). Gone. Tests: `time_after_the_apps_exit_does_not_make_a_write_abandoned`, `test_clock_step_gives_abandoned_write`.
