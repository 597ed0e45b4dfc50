# `explore` passed an assertion as a timeout, and blamed a `TimeoutError`

Found by a model tester. `assert <Reply.TIMEOUT: 2> == <Reply.ACCEPTED: 1>` passed as `timeout` under a long delay. The TypeScript SDK's `TimeoutError` in a correct Vitest suite was `reproduced`.

**Cause.** A failure was classified by the words of its message, without the kind of its error. Vitest has the class only in the attribute `type`, and `node --test` only in the element's text.

**Fix.** The class is a part of the classified text. An assertion is a certain timeout only as "not ... within 5 s" or "not ... in time". One that mentions a timeout in another way is a [possible timeout](../explore-timeouts.md),
which is `undecided` if the faults would explain one.

**Cost.** A correct suite with `assert done, "timed out"` now exits with 3 if a long delay exceeds its deadline. The note names the remedy.

**Limit.** The tester's defect is `undecided`, not `reproduced`. An error that is no assertion and says "timed out" still counts as a timeout.

**Tests.** `assertion_that_mentions_a_timeout_does_not_establish_one`, `class_of_a_junit_failure_counts_as_a_part_of_its_message` and `test_assertion_with_a_timeout_among_its_values_does_not_pass`.
