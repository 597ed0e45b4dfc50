# Partly open: a power loss forgot the published round

**Found by:** the model tester `histories`.

**Symptom:** After 12 s without a quorum, a power loss and a boot with the clock 10 s behind, a draw on a public round was
not `late`.

**Cause:** `round.json` was never fsynced, and a failed write was not retried.

**Fix:** Each new round is written and fsynced at once, the first one with its directories. A failed write is retried.

**Cost:** One fsync per operator and round, and at most four per second.

**Why the rest is open:** A round is public before that fsync ends. If publication waited for it, a full or slow disk would stop the beacon, and a wait
with a timeout leaves the same case. A bound that is stored one round ahead has no signature, and would flag a timely draw after each quick restart.

**Test:** `test_power_loss_forgets_published_round`, whose case with a failed write is expected to fail, and `a_failed_write_is_retried`.

**Closed** by [cutoffs from operators](../cutoffs-from-operators.md). An operator now stores a round before it signs it. Both cases of `test_power_loss_forgets_published_round` pass, without a wait before the power loss.
