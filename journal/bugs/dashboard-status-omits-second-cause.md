# The status names only one cause

Found by a model tester. Gateway 0 was down, and gateway 1 refused every write.

**Cause.** `assess_health` takes the first cause.

**Open.** No fix has been tried. It should join them.

**Test.** "the status names the fault of the gateway that is still up" in `tests/dashboard/known-issues.test.ts`, an expected
failure.
