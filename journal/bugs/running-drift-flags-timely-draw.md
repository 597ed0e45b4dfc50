# A running drift flagged a timely draw

**Found by:** the model tester `acks`, in `a71c60a`.

**Symptom:** Two operators drifted ahead. A draw named a round that their clocks had not reached, their replies were delayed, and the draw was `late`.

**Cause:** The drift's range grew in every period, but kept the saved height of its start.

**Fix:** A reply has the latest 16 steps of the range, each with the height at which the drift reached it.

**Rejected:** One range with the latest height. It would miss each draw whose reply crosses a period's end.

**Cost:** Up to 72 bytes per step in each reply during a drift.

**Tests:** `test_running_drift_flags_timely_draw`, `a_running_drift_exempts_the_draws_that_preceded_each_of_its_rounds` and
`a_drift_flags_only_the_rounds_that_it_had_reached_before_a_draw`.
