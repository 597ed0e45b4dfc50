# After a clock correction, `next_draw_round` was already public

**Found by:** the model tester `draws`. No release had it.

**Symptom:** After a step of 30 s and a restart of two operators, `next_draw_round` was 5 while they served round 13. Every draw
was late.

**Cause:** That of [the cleared late flag](step-filter-clears-late-flag.md).

**Fix:** The same.

**Cost:** No further one.

**Tests:** `test_clock_correction_makes_draws_late`.
