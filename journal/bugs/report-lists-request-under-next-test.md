# The report lists a request under the next test

Found by a model tester. That test had sent nothing.

**Cause.** `TEST_START_MARGIN_US` moves each start 250 ms back.

**Open.** No fix has been tried. The margin should end at the previous test's end.

**Test.** "a failed test does not list the request of the test before it" in `tests/dashboard/known-issues.test.ts`, an expected
failure.
