# A test's timeout proved that a correct app abandons a write

Found by a model fixer, in [a sweep over new seeds](../verdicts-over-seeds.md). On overloaded cores a commit took 3 s, a test of the correct roulette reached its timeout of 5 s, and its teardown aborted the open write.
The run then had a proven `abandoned_write` beside the failed test.

**Cause.** Only the app's exit ended the time in which it may retry. A runner that ends one test stops that test's retries in the same way, while the process continues.

**Fix.** The finding is suspected if a test that may have sent the write fails between 1.2 s before its last attempt has ended and the end of that time.

**Cost.** A write that is really abandoned is only suspected if its test fails at once. The failed test still fails the run, and its text has the finding.
That does not hold if the runner retries the test, as Vitest does with `retry`. A model tester showed that such a run passes, and that release 0.5.0 fails it.
`finding_has_its_requests_and_is_selected_by_key` had such a test, and now has a passed one.

**Limit.** A test that its runner does not report still leaves the finding proven. `explore` ignores `abandoned_write` in every run whose command fails.

**Test.** `failure_of_its_test_while_the_app_may_retry_leaves_a_write_suspected`.
