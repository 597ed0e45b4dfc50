# `explore` passed although the replays of a timeout had failed an assertion

Found by a model, by reading the code during another fix.

**Cause.** A replay counted only if it had the failure that was being shrunk. A timeout whose replays failed in another way looked as if
it had passed them, and was not counted.

**Fix.** The other failures of a timeout's replays form groups of their own, which are replayed or stay `undecided`. Replays with
`--select-test` are exempt, since a test may fail only because it needs the tests before it.

**Cost.** None.

**Test.** `test_other_failure_in_the_replay_of_a_timeout_counts`.
