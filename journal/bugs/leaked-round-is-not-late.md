# A draw on a leaked round was not late

**Found by:** the analysis in [the late flag](../late-flag.md). The test showed it on real processes.

**Symptom:** Under `leak_round`, a draw on a round that the operators already served was not `late`.

**Cause:** The operators did not report a leaked round to the writers. On demand they also leaked a round that a grace period kept
open for further draws.

**Fix:** A leaked round is one of an operator's [early rounds](round-of-ended-drift-is-not-late.md). It carries the height of the
selected draw, which was saved before the leak and stays timely. On demand, only the closure publishes a round.

**Rejected:** Refusing the round and skipping it in `next_draw_round`. Each leak would move the later draws one period further
away, and `app-hostile` leaks faster than that under load.

**Cost:** Under `app-hostile`, a correct app's draw is late if it follows the selected one on the same round.

**What remains:** Two operators that keep a leak secret send exactly the messages of honest ones, so no design flags that. No fault
does it.

**Tests:** `test_leaked_round_is_not_late`, `test_leak_flags_only_later_draws_on_its_round`, `test_leaked_round_is_late_after_resume`,
`an_early_round_flags_only_the_later_batches_that_name_it` and `a_leak_releases_no_open_round`.
