# One operator's drift past a leaked round flags timely draws

**Found by:** the model tester `signers`. Release 0.3.0 does not have it.

**Symptom:** After a leak of a round that was due in 10 minutes, one operator drifted an hour ahead. Then 8 to 10 of 10 draws
on `next_draw_round` were `late`, as were draws that selected their own leak.

**Cause:** `get_published_round` reports the highest computed round up to the drifted clock, even if only a leak has
published it. The gateway makes that its minimum cutoff.

**Fix:** None was attempted. Left to try: report only rounds that are due by the machine's clock, since the replies list the
early ones separately. `select_round` must also keep leaks until they are due by that clock.

**Cost:** None.

**Test:** `test_single_drift_flags_unleaked_rounds`, which is expected to fail.

**Undone attempt:** In `a71c60a`, an operator released an early round only once two had fsynced it. That passed this bug's test and those of the
absent and the restarted operator. But `a_draw_is_late_while_two_drifting_operators_have_published_its_round` then failed, and the
model tester `acks` found two new ways to make a timely draw `late`: a drift's range kept its first saved height, and a round that fell due
while it waited for its acknowledgement counted as a drift.
