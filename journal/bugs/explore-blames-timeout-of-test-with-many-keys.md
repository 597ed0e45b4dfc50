# `explore` blames the timeout of a test with many keys

Found by a model tester. A hold of 300 ms on each of 20 keys exceeded a timeout of 5 s.

**Cause.** `Schedule::is_mild` ignores the number of keys of a `per_key` fault.

**Fix.** It counts them. Twenty tests with one key each have the same count, so shrinking then tries the fault on each single request.
If one of those times out, the hang is `reproduced`. Otherwise the failure is [`undecided`](../explore-timeouts.md).

**Cost.** Up to 32 more runs per fault. The correct test gets exit code 3 until its timeout is raised.

**Test.** `test_delays_on_many_keys_are_not_blamed_for_a_timeout`, `test_hang_on_one_of_many_keys_is_reproduced_with_one_request`.
