# The report lists a request under the next test

Found by a model tester. That test had sent nothing.

**Cause.** `TEST_START_MARGIN_US` moves each start 250 ms back.

**Fix.** The margin of [one function](../attribution.md) ends at the previous test. pytest now also reports a passing test without keys, as the other runners do.

**Cost.** One control request for each such test in pytest.

**Test.** "a failed test does not list the request of the test before it" in `tests/dashboard/regressions.test.ts`.
