# A failed write forgot early rounds

**Found by:** the model tester `histories`.

**Symptom:** The disk was full for 3 s during a drift. After `down` and `up`, a draw on an early round was not `late`.

**Cause:** The round was published before the write of `early-rounds.json`, and a failed write was not retried.

**Fix:** That of [another bug](restarted-signer-leaves-known-draw-timely.md): the write is retried, and the release waits for it.

**Cost:** While two operators cannot write, no round is published early.

**Test:** `test_unstored_early_round_is_public`.
