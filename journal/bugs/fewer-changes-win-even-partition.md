# The side with fewer changes wins an even partition

**Found by:** the model tester `splits`.

**Symptom:** Two equal machines are partitioned. The former coordinator starts one fault, and the other machine five. Only the one stays in force afterwards.

**Cause:** `PlanVersion` compares `majority_clock_ms` before `change_count`. Only a machine that sends exchanges advances it, so the first change on the coordinator's side has a later time than any on the other.

**Rejected fixes** (by reasoning, not run): Comparing the counts first lets a minority outrank a majority. Sending the time to the followers leaves them one exchange behind, so the same side wins.
Raising the time only once a majority has confirmed a change would remove the cause, but changes the version of a plan that is already replicated and stored.

**Failed attempts:** A machine discarded its time of the last majority once failed exchanges left it in a minority. The model tester `interims` showed that a former interim coordinator then won with fewer changes.
Clearing the time at each update from a coordinator fixed that. But the model tester `followers` showed that either change let an isolated machine replace a majority's fault: with a second broken link,
or when the coordinator returned during the request. That is worse, so both were undone.

**Tests:** `test_fewer_changes_win_even_partition` and `test_change_before_detection_wins_even_partition` are expected to fail.

**Closed** by [the controller](../controller.md). Neither side of an even partition accepts a change. `test_even_partition_refuses_changes_on_both_sides` shows it.
