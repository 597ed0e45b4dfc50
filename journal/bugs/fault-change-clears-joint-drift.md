# The end of another fault hid a joint drift

- **Found by:** a model tester.
- **How it showed:** For up to one period after a stall or a second drift, draws on rounds that anyone could request were not `late`.
- **Cause:** Any stall or decrease of the clock cleared the drift's rounds, and only the next round restored them.
- **Fix:** A change of faults only limits those rounds to the new clock, and the operator announces its clock at once.
- **Cost:** A draw during a stall within a joint drift is `late`.
- **Test:** `a_joint_drift_flags_a_draw_right_after_a_stall_or_a_larger_drift`.
