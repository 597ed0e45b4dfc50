# Timely bets got `bet_after_draw` after many refusals

- **Found by:** the model tester `wagers`.
- **Symptom:** 40 writes of 1,000 bets each were refused before a draw and saved after it. They were reported as late, with nothing unchecked.
- **Cause:** The table of deferrals evicted its oldest entries beyond 32,768 and kept no record of that.
- **Fix:** It keeps the bounds of the evicted attempts. A bet that one of them could explain counts as unchecked, on any gateway.
  That made a correct app inconclusive, so the idempotency keys of writes with bets now have a table of their own, from which no record evicts them.
- **Cost:** Up to 65,536 more entries in the observer's state. For 60 s after an eviction, a late bet counts as unchecked.
- **Open:** A correct app is still inconclusive beyond 32,768 refused writes, or as many bets if it retries under another key or none. Telling a retry from a first attempt takes an entry
  per refusal for 60 s, so any bound on memory leaves such a limit.
- **Tests:** `test_evicted_refusal_flags_timely_bet`, and `test_evicted_refusal_leaves_bet_with_new_key_unchecked`, which is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone with the key, and suspected under a new one. Tests: `timely_bet_with_a_new_key_is_only_suspected_after_any_number_of_refusals`, `test_evicted_refusal_flags_timely_bet`.
