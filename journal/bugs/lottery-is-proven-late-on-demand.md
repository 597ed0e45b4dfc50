# A lottery is proven late with rounds on demand

Found by a model tester. The draw named a round 100 ahead, under `app-suite`.

**Cause.** `measure_round_timing` marks a draw as scheduled only for a periodic beacon.

**Fix.** The gateway compares the round with its `next_draw_round` in both modes. On demand that round is due at once, so the ticket is suspected: it is late on this network, and would be timely on a periodic one.

**Cost.** None.

**Test.** `test_lottery_with_rounds_on_demand`.
