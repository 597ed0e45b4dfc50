# A backup of a running network did not start beside a launch fault

- **Found by:** the model tester `vaults`.
- **How it showed:** `rsync` copied a loaded network. With a `crash` or `silent` from launch on the validator that it had read last, the copy never became ready.
- **Cause:** Only that validator had the shards of the last blocks. The alignment keeps such blocks unless their holders were hostile in the original, and a launch suspended its faults only if they left no quorum.
- **Fix:** A resume that makes no progress for 15 s suspends its lasting faults on validators until it is ready. Dropping the blocks was rejected: one of them may be confirmed, and a later launch may have other faults.
- **Cost:** Such a start takes 15 s longer. A resume that stalls for another reason has its faults twice in the timeline.
- **Test:** `test_running_copy_with_launch_fault_never_starts`.
