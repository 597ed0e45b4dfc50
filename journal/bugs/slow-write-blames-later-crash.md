# A slow write is blamed on a later crash

Found by a model tester. The leader crashed 1.3 s after the write had ended.

**Cause.** The event is the leader's whole turn, which overlaps the write.

**Open.** No fix has been tried. A fault should be named only if it overlaps the write itself.

**Test.** "a slow write is not blamed on a crash after its end" in `tests/dashboard/known-issues.test.ts`, an expected failure.
