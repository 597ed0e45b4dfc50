# `explore` blames a port that its own runs share

Found by a model tester. The port was held for milliseconds without faults, so the trial of concurrent runs passed.

**Cause.** Only timeouts are confirmed by a run alone.

**Fix.** The first replay of every failure runs alone. If it passes and others fail, up to five more run alone. Without a failure among
them, the status is `not_reproduced`, with the advice to pass `--jobs 1`.

**Cost.** One replay per failure is serial. A race with a rate of 40% passes all six runs alone in 5% of the searches, which then exit with 3.

**Test.** `test_failure_of_concurrent_runs_is_not_reproduced`. It replaces a test with a real port, which collided only by chance.
