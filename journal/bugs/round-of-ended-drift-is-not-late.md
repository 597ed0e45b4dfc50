# Open: a draw on a round of an ended drift is not late

**Found by:** the analysis in [the late flag](../late-flag.md). The test shows it on real processes.

**Symptom:** Two operators drift ahead and publish a round. After the drift has ended, a draw on that round is not `late`.

**Cause:** An operator proves an early round to a writer only while it drifts.

**Why it is open:** A cutoff flags every round up to its own. Proving the round for good makes all draws late for the size of the
offset after `heal`, which `a_draw_is_late_while_two_drifting_operators_have_published_its_round` forbids. Flags for single rounds
need a new chain format.

**Tests:** `test_round_of_ended_drift_is_not_late`, which is expected to fail.
