# `flock DIR wildgate up` refused an empty directory

- **Found by:** the model tester `disks`.
- **Symptom:** `up` reported a running network. Release 0.3.0 did not have this bug.
- **Cause:** Without `supervisor.lock`, any lock on the directory was taken for a supervisor's.
- **Fix:** Only a shared lock is, since a supervisor takes no exclusive one.
- **Cost:** None. `flock --shared` on a directory without a network is still taken for a supervisor.
- **Tests:** `test_flock_on_directory_blocks_first_launch`.
