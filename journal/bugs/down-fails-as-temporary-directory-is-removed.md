# `down` fails as a temporary directory is removed

- **Found by:** a chance failure of `test_stopped_run_has_false_counts` on a saturated machine.
- **Symptom:** `down` stopped the network of `run`, but failed with `cannot read DIRECTORY: No such file or directory`.
- **Cause:** `down` polls the directory until no process is left, and `run` then removes it. A poll accepted a directory that was absent at its start, but not one that was removed between its reads.
- **Fix:** If `is_running` or the search for the supervisor fails and the directory no longer exists, the network counts as stopped, as at the next poll.
  The first fix was in the loop of `down` alone, and left the race in its first check, in `audit` and in the wait for killed processes.
- **Tests:** `directory_that_is_removed_during_a_poll_counts_as_stopped` and `directory_that_is_removed_during_a_read_is_not_running` hold a read of the lock file or the lease, which is a FIFO there.
