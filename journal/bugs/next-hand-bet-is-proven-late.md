# A bet for the next hand is proven late

Found by a model tester. No fault is needed.

**Cause.** `check_bet` assumes one hand if the key has one draw ([why](../trace-assumptions.md)).

**A limit.** These are the requests of a late bet, so [no rule removes the finding](../trace-assumptions.md#four-further-directions) without passing that defect. It stays proven, and now states its assumption and the remedy: `scope`.

**Test.** `bet_on_the_next_hand_needs_a_scope`; `test_bet_on_the_next_hand_with_a_scope`.
