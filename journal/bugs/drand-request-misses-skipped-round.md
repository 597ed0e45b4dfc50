# A drand request that waited across the end of an outage got 404

**Found by:** the model tester `beacon`.

**Symptom:** A gateway answered 404 for a round that it had served to a later request 3.7 s before.

**Cause:** The route chose once between waiting for a commit and asking the operators. The round was skipped after that
choice. Operators had a like mistake: they passed on a request once, and a stall dropped it.

**Fix:** A gateway waits until the round is committed or skipped, and chooses then. An operator repeats a waiting request
every 250 ms.

**Cost:** An operator's `stalled_requests` and `requested_rounds` count the repetitions.

**Tests:** `test_drand_request_misses_skipped_round` and
`an_operator_answers_a_request_for_a_round_that_arrived_during_its_stall`.
