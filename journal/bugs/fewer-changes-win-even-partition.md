# The side with fewer changes wins an even partition

**Found by:** the model tester `splits`. **Open.**

**Symptom:** Two equal machines are partitioned. The former coordinator starts one fault, and the other machine five. Only the one stays in force afterwards.

**Cause:** `PlanVersion` compares `majority_clock_ms` before `change_count`. Only a machine that sends exchanges advances it, so the first change on the coordinator's side has a later time than any on the other.

**Rejected fixes** (by reasoning, not run): Comparing the counts first lets a minority outrank a majority. Sending the time to the followers leaves them one exchange behind, so the same side wins.
Raising the time only once a majority has confirmed a change would remove the cause, but changes the version of a plan that is already replicated and stored.

**Test:** `test_fewer_changes_win_even_partition`.
