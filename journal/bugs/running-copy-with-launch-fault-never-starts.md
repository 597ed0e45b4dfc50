# A backup of a running network did not start beside a launch fault

- **Found by:** the model tester `vaults`.
- **How it showed:** `rsync` copied a loaded network. With a `crash` or `silent` from launch on the validator that it had read last, the copy never became ready.
- **Cause:** Only that validator had the shards of the last blocks. The alignment left their repair to the running validators.
- **Fix:** The alignment writes those shards. The first attempt suspended the launch faults of a resume after 15 s without progress. It was undone, because [a wipe still destroyed the blocks](running-copy-then-wipe-loses-shards.md).
- **Cost:** The first launch of such a copy encodes the blocks that were saved during the copy, before any node starts. A copy that took 42 s at 20,000 records/s starts in 18 s instead of 8.4 s (one run on 4 cores).
- **Test:** `test_running_copy_depends_on_last_copied_logs`, with `crash` and `silent`.
