# A run that `down` ended had false counts and no audit

Found by the model tester `pages`. The report gave 0 of 1 saved records.

**Cause.** The supervisor removed the temporary directory before the audit.

**Fix.** The supervisor stops the gateways gracefully, sends its last state, and leaves the directory until `run` has audited
it.

**Cost.** `down` on a run's network takes 1 to 2 s. If `run` is killed later in that audit, the directory stays until the
next launch.

**Tests.** `test_stopped_run_has_false_counts`.
