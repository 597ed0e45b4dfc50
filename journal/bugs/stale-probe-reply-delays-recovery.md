# Stale probe replies delayed the recovery

- **Found by:** the simulator, and on real processes the model tester `stalls`.
- **How it showed:** After a paused validator returned, three faulty leaders whose replies were 3 s late cost 7.3 s.
- **Cause:** Their replies had completed each probe during the outage and raised the backoff, which they then used.
- **Fix:** That of [the backoff after a partition](faulty-leaders-use-backoff-after-partition.md). The first receipt now takes 0.9 s.
- **Cost:** None beyond that fix.
- **Tests:** `test_stale_probe_reply_delays_recovery`, `stale_reply_does_not_become_the_backoff`.
