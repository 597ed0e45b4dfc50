# `explore` blames a port that its own runs share

Found by a model tester. The port was held for milliseconds without faults, so the trial of concurrent runs passed.

**Cause.** Only timeouts are confirmed by a run alone.

**Open.** No fix has been tried. Every reproduced failure should be.

**Test.** `test_port_that_concurrent_runs_share_is_no_failure`, an expected failure.
