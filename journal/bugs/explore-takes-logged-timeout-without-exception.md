# `explore` takes a logged timeout for the failure if the output has no exception

It remains from the fix of [a bug that a model tester found](explore-takes-logged-timeout-for-failure.md).

**Cause.** A line such as `FAIL: charged twice` cannot be told from the summary that a runner prints after a real timeout.

**Open.** No fix has been tried. Such a failure could be `undecided`. A JUnit file avoids it.

**Test.** `test_logged_timeout_hides_no_failure_without_an_exception`, an expected failure.
