# A lottery is proven late with rounds on demand

Found by a model tester. The draw named a round 100 ahead, under `app-suite`.

**Cause.** `measure_round_timing` marks a draw as scheduled only for a periodic beacon.

**Open.** No fix has been tried. Such a bet could be suspected.

**Test.** `test_lottery_with_rounds_on_demand`, an expected failure.
