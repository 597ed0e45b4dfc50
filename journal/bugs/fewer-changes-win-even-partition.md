# The side with fewer changes wins an even partition

**Found by:** the model tester `splits`.

**Symptom:** Two equal machines are partitioned. The former coordinator starts one fault, and the other machine five. Only the one stays in force afterwards.

**Cause:** `PlanVersion` compares `majority_clock_ms` before `change_count`. Only a machine that sends exchanges advances it, so the first change on the coordinator's side has a later time than any on the other.

**Rejected fixes** (by reasoning, not run): Comparing the counts first lets a minority outrank a majority. Sending the time to the followers leaves them one exchange behind, so the same side wins.
Raising the time only once a majority has confirmed a change would remove the cause, but changes the version of a plan that is already replicated and stored.

**Fix:** A machine discards its time of the last majority once failed exchanges leave it in a minority. Its changes then keep the time of the plan, like those of a former follower.

**Cost:** None. Versions still only rise, and no stored format changes.

**Open:** A change before the first failed exchange, about 3 s into the partition, still has the later time. A wait for a majority before each change has not been tried.
`test_change_before_detection_wins_even_partition` is expected to fail. Its one fault has no duration, since a timed fault waits for the failed exchange.

**Test:** `test_fewer_changes_win_even_partition`. Its set-up now also waits until the coordinator has detected the partition.
