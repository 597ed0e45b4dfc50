# A forward step of the wall clock gives a false `abandoned_write`

- **Found by:** the model tester `referees`. 0.3.0 has it too.
- **Symptom:** A receipt was lost, the clock stepped 5 s ahead, and the app sent `final=true` at once. It got the finding, although it could still have retried.
- **Cause (inferred):** The time since the last attempt is measured on the wall clock.
- **Open:** No fix was attempted, since subtracting the steps [failed for draws](clock-step-gives-false-redraw.md).
- **Test:** `test_forward_step_gives_abandoned_write`, which is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone. Tests: `step_of_the_wall_clock_changes_no_verdict_on_a_write`, `test_forward_step_gives_abandoned_write`.
