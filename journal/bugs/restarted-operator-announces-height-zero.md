# A restarted operator announced height zero

**Found by:** the model tester `acks`, as a lead in `a71c60a`.

**Symptom:** An operator that had missed a leak learned of it from a restarted one, and then flagged the draw that had selected it.

**Cause:** A stored height counts as 0 until [a reading confirms the chain](operator-restart-flags-selected-draw.md). Each connection announced that 0, and its recipient kept it.

**Fix:** A restored round is announced once its height is confirmed, or once a writer's cutoffs cover that height.

**Rejected:** A second announcement that raises the height. A hostile operator could then exempt any draw.

**Cost:** An operator that has lost its file gets such a round only after the next draw. The other two have it.

**Test:** `a_restarted_operator_announces_a_round_once_its_height_is_confirmed_or_covered`.
