# `explore` passed an app that logged "timed out" before its assertion failed

Found by a model tester. Without a JUnit file, the log line counted as the failure, which a long delay then explained.

**Cause.** Any new line that matched the timeout pattern outranked the exception.

**Fix.** A failed assertion comes first, then an exception after the last line about a timeout. Output [without any
exception](explore-takes-logged-timeout-without-exception.md) is still open.

**Cost.** An assertion that only follows from a timeout now counts, as it does with JUnit.

**Test.** `test_logged_timeout_hides_no_failed_assertion`, `logged_timeout_does_not_hide_an_exception`.
