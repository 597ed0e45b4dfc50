# The key of a saved write hid a late bet

- **Found by:** the model tester `croupiers`. No release has it.
- **Symptom:** A held bet was saved on gateway 0. A different, late bet with the same idempotency key on gateway 1 then passed.
- **Cause:** The [table of refused keys](evicted-refusal-flags-timely-bet.md) kept an entry for 60 s, also after its write was saved.
- **Fix:** The entry ends with the key's deferral, unless a bet of that write may have been evicted.
- **Cost:** After over 32,768 refused or held bets, a reused key can still explain a late bet. The first probe of a write ends its key, and its evicted bets need the entry afterwards.
  The fix also [flags timely bets after a failover](failover-flags-timely-bets.md).
- **Tests:** `key_of_a_saved_write_explains_no_bet_on_another_gateway`, and `key_of_a_saved_write_explains_no_bet_after_an_eviction`, which is expected to fail.
- **Also open, without a test:** A refusal counts its key twice, so the save does not end it, as the model tester `cashiers` showed. 0.3.0 reported such a bet. No fix was tried, since one count would probably widen [the false finding after a failover](failover-flags-timely-bets.md).
