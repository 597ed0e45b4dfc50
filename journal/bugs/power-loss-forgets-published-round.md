# Open: a power loss forgets the published round

**Found by:** the model tester `histories`.

**Symptom:** After 12 s without a quorum, a power loss and a boot with the clock 10 s behind, a draw on a public round was
not `late`.

**Cause:** `round.json` is never fsynced.

**Fix:** Not attempted.

**Cost:** None.

**Test:** None.
