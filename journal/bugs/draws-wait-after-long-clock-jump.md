# Open: after a long clock jump, draws wait for the size of the jump

**Found by:** a model developer, by reading. The test shows it on real processes.

**Symptom:** The clock is an hour ahead for over 60 s, or while the nodes start, and then returns. `next_draw_round` stays an hour
away.

**Cause:** Such an error cannot be told from a correction, so the operators publish its rounds.

**Why it is open:** Admitting draws on those rounds would make them all late. Running the beacon on from the future round would
break drand's mapping from time to rounds.

**Tests:** `test_draws_wait_after_long_clock_jump`, which is expected to fail.
