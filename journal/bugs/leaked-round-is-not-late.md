# Open: a draw on a leaked round is not late

**Found by:** the analysis in [the late flag](../late-flag.md). The test shows it on real processes.

**Symptom:** Under `leak_round`, a draw on a round that the operators already serve is not `late`.

**Cause:** Two operators can compute any round.

**Why it is open:** No fix is possible: operators that leak can send writers and validators exactly the messages of honest ones.

**Tests:** `test_leaked_round_is_not_late`, which is expected to fail.
