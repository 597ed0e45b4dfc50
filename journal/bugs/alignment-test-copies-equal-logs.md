# The test of an interrupted alignment had no log to truncate

- **Found by:** CI.
- **Symptom:** "no supervisor called fsync for chain.new". It repeats if the writers pause for 1.5 s.
- **Cause:** The test was wrong. It assumed that blocks commit in the 0.2 s between the copies of two logs.
- **Fix:** Each copy also waits until its log has the data of 4 more blocks than any log had after the previous copy.
- **Test:** `test_kill_during_log_alignment_loses_nothing`.
