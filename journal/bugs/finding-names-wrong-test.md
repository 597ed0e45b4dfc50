# A finding names a test that ran at another time

Found by a model tester. The run named an earlier test, and `findings --trace` a later one.

**Cause.** `TestRun::has_request` checks only a test's start, and `Context::find_test` only its end.

**Fix.** Every caller uses [one function](../attribution.md), which checks both bounds.

**Cost.** A finding has no test if concurrent tests share its key, or if it follows its test's end.

**Test.** `test_finding_names_no_test_that_ran_at_another_time`.
