# `explore` blames the timeout of a test with many keys

Found by a model tester. A hold of 300 ms on each of 20 keys exceeded a timeout of 5 s.

**Cause.** `Schedule::is_mild` ignores the number of keys of a `per_key` fault.

**Open.** No fix has been tried. It could use `estimate_selection_count`, but must still expose a stream that is never reopened.

**Test.** `test_delays_on_many_keys_explain_a_timeout`, an expected failure.
