# `cp` of a running network failed by chance

**Found by:** the project's own test `logs_from_different_moments_resume_with_every_record_that_they_can_restore`, once.

**Symptom:** `cp -R` exited with 1: "cannot stat operators/1/round.json.wildgate-partial".

**Cause:** The fix of [another bug](clock-step-back-with-restart-clears-late-flag.md) replaced `round.json` through a temporary
file in every round, also in an idle network. `cp` listed that file, and the operator renamed it.

**Fix:** The file is overwritten with one `write`, padded with spaces to its previous length. It never had an fsync, and a damaged
one counts as absent. A first change only let the test ignore that message; the test is strict again. `readings.json` must be
durable, so it is still replaced, as in 0.3.0, but only while draws are saved.

**Cost:** None.

**Test:** `each_round_is_written_to_the_same_inode`.
