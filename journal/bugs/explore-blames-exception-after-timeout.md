# `explore` blames a correct app for an exception that only reports its timeout

Found by a model tester. Without a JUnit file, a test that timed out under a delay of 5 s was `reproduced`, where 0.5.0 said `timeout`.

**Cause.** Since [a logged timeout hides no failure](explore-takes-logged-timeout-for-failure.md), any assertion line or later exception
outranks the timeout. pytest prints `E assert False` below "not within 3 s", and `raise ... from` prints the outer exception last.

**Fix.** Neither a further line of a timeout's pytest message nor an exception that is raised from a timeout counts.

**Cost.** None.

**Open.** A wrapper's exception that names no cause, such as `CalledProcessError` after a child's timeout, looks like a failure after
a logged retry. Preferring the timeout again would pass defective apps. A JUnit file from the inner runner avoids it.

**Test.** `exception_that_only_reports_a_timeout_is_a_timeout`, and `test_exception_of_a_wrapper_does_not_replace_a_timeout`, an expected failure.
