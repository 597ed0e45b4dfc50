# The chart shows a restart when a validator is wiped

Found by a model tester. It showed in 2 of 3 attempts.

**Cause.** Not established. `list_outage_causes` counts a validator as restarting in two ways.

**Open.** No fix has been tried. A validator with a crash in force should not count.

**Test.** "a wiped validator is not drawn as restarting while it is down" in `tests/dashboard/known-issues.test.ts`, an expected
failure.
