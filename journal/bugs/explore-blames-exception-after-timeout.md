# `explore` blames a correct app for an exception that only reports its timeout

Found by a model tester. Without a JUnit file, a test that timed out under a delay of 5 s was `reproduced`, where 0.5.0 said `timeout`.

**Cause.** Since [a logged timeout hides no failure](explore-takes-logged-timeout-for-failure.md), any assertion line or later exception
outranks the timeout. pytest prints `E assert False` below "not within 3 s", and `raise ... from` prints the outer exception last.

**Fix.** A first fix exempted those two forms, and left a wrapper's `CalledProcessError`. Now output with a timeout and another error
gets a verdict only if [both readings](../explore-timeouts.md) give the same one.

**Cost.** All three forms are `undecided`, where 0.5.0 passed them.

**Test.** `test_exception_of_a_wrapper_does_not_replace_a_timeout`.
