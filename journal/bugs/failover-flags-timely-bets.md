# Timely bets get `bet_after_draw` after a failover

- **Found by:** the model tester `cashiers`.
- **Symptom:** Gateway 0 refused writes before a draw, and gateway 1 saved their retries after it, with the same idempotency keys. One write of six bets got the finding if its retry had new timestamps in `data`.
  So did 17,000 to 50,000 unchanged bets, while 12,000 passed.
- **Cause:** The [fix for reused keys](saved-key-hides-late-bet.md) ends a key's entry in `bet_attempts` when the first bet of its write claims it. Only an equal record then explains the other bets.
  `explained_bets` keeps the last 8,192 to 16,384 claims, so it can evict one before its probe arrives.
- **Open:** It was found after the code freeze, and no fix was attempted. Without that fix, both cases pass, but a reused key hides a late bet.
- **Tests:** `retry_with_other_data_on_another_gateway_is_not_late` and `retries_of_many_bets_on_another_gateway_are_not_late`, which are expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone. Tests: `retries_on_another_gateway_are_not_late_whatever_their_data_and_number`.
