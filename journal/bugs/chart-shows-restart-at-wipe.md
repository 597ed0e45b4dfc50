# The chart shows a restart when a validator is wiped

Found by a model tester. It showed in 2 of 3 attempts.

**Cause.** By reading, a validator that is being killed can be `running` and not ready, which counted as a restart.

**Fix.** A validator does not count as restarting while its crash is in force.

**Cost.** None.

**Test.** "a wiped validator is not drawn as restarting while it is down" in `tests/dashboard/regressions.test.ts`, and `validator_does_not_restart_while_its_crash_is_in_force`.
