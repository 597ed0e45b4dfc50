# The key of a saved write hid a late bet

- **Found by:** the model tester `croupiers`. No release has it.
- **Symptom:** A held bet was saved on gateway 0. A different, late bet with the same idempotency key on gateway 1 then passed.
- **Cause:** The [table of refused keys](evicted-refusal-flags-timely-bet.md) kept an entry for 60 s, also after its write was saved.
- **Fix:** The entry ends with the key's deferral, unless a bet of that write may have been evicted.
- **Cost:** After over 32,768 refused or held bets, a reused key can still explain a late bet. The first probe of a write ends its key, and its evicted bets need the entry afterwards.
  The fix also [flags timely bets after a failover](failover-flags-timely-bets.md).
- **Tests:** `key_of_a_saved_write_explains_no_bet_on_another_gateway`, and `key_of_a_saved_write_explains_no_bet_after_an_eviction`, which is expected to fail.

## The key of a refused write

- **Found by:** the model tester `cashiers`. 0.3.0 reported such a bet.
- **Cause:** The first refusal counts its key twice and each further one once more, so the save did not end it.
- **Fix:** One of several gateways ends a key's deferral when it saves that key's write, whatever its count. The write's own bets keep their first arrival in `explained_bets` and `admission_times`.
- **Cost:** One more event for such a write.
- **Open:** If another gateway saves the retry, the key stays on the refusing one for 60 s. The probes of the retry's bets can follow that gateway's read of the batch and then need the key,
  so ending it there would widen [the false finding after a failover](failover-flags-timely-bets.md).
- **Tests:** `key_of_a_refused_write_explains_no_bet_once_its_gateway_has_saved_it`, `saved_bet_keeps_the_arrival_of_its_first_refusal`,
  and `key_of_a_refused_write_explains_no_bet_once_another_gateway_has_saved_it`, which is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone: a key ends with its receipt. Tests: `refusal_explains_no_bet_once_its_write_is_saved_on_any_gateway`.
