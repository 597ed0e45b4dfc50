# After a clock correction, a draw on a known value was not late

**Found by:** the model tester `draws`. No release had it.

**Symptom:** The clock stepped 30 s forward. Two operators restarted, published a round, and were down for a minute. A draw on
that round was admitted, had the predicted outcome, and was not `late`.

**Cause:** The first fix of [a brief clock jump](draws-wait-after-clock-jump.md) delayed a step for 60 s in each running process,
but not in a new one. The gateway's clock was thus behind the operators'.

**Fix:** Only operators delay a step. Every other time is the wall clock again, so a writer is never behind an operator of its
machine.

**Cost:** That of the brief clock jump.

**Tests:** `test_step_filter_clears_late_flag`.
