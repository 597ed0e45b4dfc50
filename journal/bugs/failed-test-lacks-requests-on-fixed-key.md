# A failed test lacks its requests on a fixed key

Found by a model tester. The report said "0 requests" for the only test.

**Cause.** A test with keys gets only the requests on them.

**Open.** No fix has been tried. A request that no other test can have sent could be listed.

**Test.** "the only failed test lists its request on a fixed key" in `tests/dashboard/known-issues.test.ts`, an expected failure.
