# Open: an evicted early round leaves a known draw timely

**Found by:** the model tester `acks`.

**Symptom:** After 1,030 early rounds and a gateway crash, a draw on a known value was not `late`.

**Cause:** An operator evicts a due early round whose draw has no cutoff yet.

**Fix:** Not attempted.

**Cost:** None.

**Test:** None.
