# A bet for the next hand is proven late

Found by a model tester. No fault is needed.

**Cause.** `check_bet` assumes one hand if the key has one draw ([why](../trace-assumptions.md)).

**Open.** No fix has been tried. It could be suspected if the `data` of the bet conflicts with that of the draw.

**Test.** `test_bet_on_the_next_hand`, an expected failure.
