# Timely draws stayed late after a clock correction and a restart

**Found by:** the model tester `beacon`.

**Symptom:** After a gateway's clock had been an hour ahead, 993 of 1,589 timely draws of its next process were late.

**Cause:** Each new reading was raised to the round of the previous one, so the inherited future round passed from draw to
draw.

**Fix:** A reading with a lower round waits, also in `clocks.bin`, until the draws of the inherited one have their cutoffs.
Using it at once would let a leader that holds the old header choose their flags.

**Cost:** The first draws after such a restart wait for one more commit.

**Tests:** `test_late_flag_persists_after_clock_correction` and
`a_reading_of_a_clock_that_was_ahead_covers_only_its_own_draws`.
