# An ended drift flagged the next draw

**Found by:** `a_draw_is_late_while_two_drifting_operators_have_published_its_round`, in `a71c60a`.

**Symptom:** A timely draw that followed the end of a drift was `late`.

**Cause:** A gateway states a cutoff after two replies, and applied the drift in the third operator's older reply. An operator also reported
a drift for up to three periods after the other one's had ended.

**Fix:** A reported drift applies only to the draws whose readings that reply includes. An operator sends `DriftEnd` when its clock moves back or it stalls.

**Cost:** That message. If a drifting operator is killed or cut off, the other one still reports the drift for up to three periods.

**Tests:** `a_reported_drift_flags_no_draw_that_follows_the_reply` and `a_drift_is_reported_only_while_two_operators_drift`.
