# One operator's drift past a leaked round flags timely draws

**Found by:** the model tester `signers`. Release 0.3.0 does not have it.

**Symptom:** After a leak of a round that was due in 10 minutes, one operator drifted an hour ahead. Then 8 to 10 of 10 draws
on `next_draw_round` were `late`, as were draws that selected their own leak.

**Cause:** `get_published_round` reports the highest computed round up to the drifted clock, even if only a leak has
published it. The gateway makes that its minimum cutoff.

**Fix:** It reports only rounds that are due by the machine's clock, and `select_round` keeps leaks until then. That alone would
miss the rounds that two drifting operators sign on request. So the acknowledgement of an early round states whether the sender's
clock has reached it. If both clocks have, the replies list all rounds up to it as `drift_rounds`.

**Cost:** A field in the replies and in the acknowledgements.

**Undone attempt:** `a71c60a` had this design, and was reverted for [three](ended-drift-flags-next-draw.md) [wrong](running-drift-flags-timely-draw.md)
[flags](delayed-acknowledgement-reports-drift.md).

**Tests:** `test_single_drift_flags_unleaked_rounds` and `a_drift_is_reported_only_while_two_operators_drift`.
