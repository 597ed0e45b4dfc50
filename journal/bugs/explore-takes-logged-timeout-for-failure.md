# `explore` passed an app that logged "timed out" before its assertion failed

Found by a model tester. Without a JUnit file, the log line counted as the failure, which a long delay then explained.

**Cause.** Any new line that matched the timeout pattern outranked the exception.

**Fix.** At first a failed assertion came first, then an exception after the last line about a timeout. That ranking is gone: such output
gets a verdict only if [both readings](../explore-timeouts.md) give the same one.

**Cost.** Under a long delay the failure is `undecided`, and not `reproduced`, unless there is a JUnit file.

**Test.** `test_logged_timeout_hides_no_failed_assertion`.
