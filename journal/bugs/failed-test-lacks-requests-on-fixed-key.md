# A failed test lacks its requests on a fixed key

Found by a model tester. The report said "0 requests" for the only test.

**Cause.** A test with keys gets only the requests on them.

**Fix.** Once all tests are known, [one function](../attribution.md) gives a request on no test's key to the only test that was running.

**Cost.** A background task's requests are listed too. The text beside the failed test still has only its keys, since a concurrent test is unknown until it ends.

**Test.** "the only failed test lists its request on a fixed key" in `tests/dashboard/regressions.test.ts`.
