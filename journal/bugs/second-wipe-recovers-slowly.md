# A validator that was wiped twice within 20 s recovered slowly

- **Found by:** the model tester `quorum`.
- **How it showed:** With 15,000 heights, three recoveries in a row took 0.6, 9.9 and 92 s.
- **Cause:** A reconnection resets the record of the blocks that a peer has received, once in 20 s. An earlier reset was dropped, so the whole chain was served at 100 blocks a second.
- **Fix:** The reset is postponed instead. The third recovery now takes 14 s.
- **Cost:** None: the rate of resets is the same. Such a recovery can still wait up to 20 s.
- **Tests:** `reset_for_an_early_reconnection_is_postponed_and_not_lost`.
