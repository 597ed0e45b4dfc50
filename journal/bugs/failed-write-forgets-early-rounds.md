# Open: a failed write forgets early rounds

**Found by:** the model tester `histories`.

**Symptom:** The disk was full for 3 s during a drift. After `down` and `up`, a draw on an early round was not `late`.

**Cause:** A failed write of `early-rounds.json` is not retried.

**Fix:** Not attempted.

**Cost:** None.

**Test:** None.
