# A restarted operator announced height zero

**Found by:** the model tester `acks`, as a lead in `a71c60a`.

**Symptom:** An operator that had missed a leak learned of it from a restarted one, and then flagged the draw that had selected it.

**Cause:** A stored height counts as 0 until [a reading confirms the chain](operator-restart-flags-selected-draw.md). Each connection announced that 0, and its recipient kept it.

**Fix:** The operator announces the round again once its height is confirmed. A recipient lets only the operator from which it got a 0 raise it, since that
one could have stated any height at first. A second computation of a listed round announces the listed height.

**Failed attempt:** Withholding the announcement until then [lost the round](withheld-announcement-loses-early-round.md).

**Cost:** A further announcement. A reply that precedes it still flags the draw.

**Test:** `a_restarted_operator_announces_a_round_at_once_and_its_height_once_that_is_confirmed` and
`neither_another_operator_nor_a_second_computation_raises_an_announced_height`.
