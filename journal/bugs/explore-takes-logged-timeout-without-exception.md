# `explore` takes a logged timeout for the failure if the output has no exception

It remains from the fix of [a bug that a model tester found](explore-takes-logged-timeout-for-failure.md).

**Cause.** A line such as `FAIL: charged twice` cannot be told from the summary that a runner prints after a real timeout.

**Fix.** Such output is a possible timeout, which gets a verdict only if [both readings](../explore-timeouts.md) give the same one.

**Cost.** A correct app whose runner prints a summary and writes no JUnit file is `undecided` if a long delay exceeds its timeout.

**Test.** `test_logged_timeout_hides_no_failure_without_an_exception`, `output_that_mentions_a_timeout_establishes_no_other_failure_and_hides_none`.
