# A drift that started after a receipt flagged that draw

**Found by:** a model tester.

**Symptom:** Two operators started to drift ahead within 0.35 s after a draw's receipt, and the draw was `late`.

**Cause:** A reply waits for the write of the readings. By then it proved a drifted round, which became the cutoff of all draws.

**Fix:** A reply has [the rounds of a drift](single-drift-flags-unleaked-rounds.md) as a range, which exempts the heights that
preceded its first early round.

**Cost:** A further field in the replies.

**Test:** `test_later_drift_flags_saved_draw`.
