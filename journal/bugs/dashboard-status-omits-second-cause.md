# The status names only one cause

Found by a model tester. Gateway 0 was down, and gateway 1 refused every write.

**Cause.** `assess_health` takes the first cause.

**Fix.** A gateway's outage is followed by the faults on writes.

**Cost.** None.

**Test.** "the status names the fault of the gateway that is still up" in `tests/dashboard/regressions.test.ts`.
