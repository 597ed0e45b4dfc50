# `down` fails as a temporary directory is removed

- **Found by:** a chance failure of `test_stopped_run_has_false_counts` on a saturated machine.
- **Symptom:** `down` stopped the network of `run`, but failed with `cannot read DIRECTORY: No such file or directory`.
- **Cause:** `down` polls the directory until no process is left, and `run` then removes it. A poll accepted a directory that was absent at its start, but not one that was removed between its reads.
- **Fix:** A failed poll counts as a stop if the directory no longer exists, as the next poll would have.
- **Test:** `directory_that_is_removed_during_a_poll_counts_as_stopped` holds a poll in its read of the lock file, which is a FIFO there.
