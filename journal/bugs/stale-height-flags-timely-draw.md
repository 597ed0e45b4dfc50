# Open: an operator's stale height flags a timely draw

**Found by:** the model tester `drifts`. `eacbba1` has it too.

**Symptom:** Operators drifted 10 s ahead, and draws named rounds beyond the drift. Two operators were paused for 20 s, or the network
was stopped for that time, before the draws had cutoffs. Then 9 of 91 draws, or the only one, were `late`.

**Cause:** An early round exempts the heights whose readings its operator had processed. One that continues or starts computes rounds before it has read the
gateway's lists, and one report decides.

**Fix:** Not attempted. Left to try: store the due round of each computation, and exempt the draws whose readings state an earlier one.
That needs a guard against a clock step back, which would otherwise exempt a draw on a known value.

**Cost:** None.

**Test:** `test_stale_height_flags_timely_draw`, which is expected to fail.
