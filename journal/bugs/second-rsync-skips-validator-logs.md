# A backup in two passes lacked confirmed records

- **Found by:** the model tester `vaults`.
- **How it showed:** After `rsync -a`, `down` and `rsync -a` again, the backup failed its audit and did not start, in 15 of 21 attempts.
- **Cause:** A validator writes into preallocated zeros. If the first pass read its log in the second of the last write, the size and the time that `rsync` compares were unchanged.
- **Fix:** A stop advances the modification time of each node's files by 1 s. Truncating the zeros would cover only the logs, and waiting for the next second would slow every stop.
  In the first attempt, two stops within one second gave the same time, as `vaults` showed. A stop's time now also exceeds that of the previous stop.
- **Still open:** A running or killed network has had no such stop. Its logs would have to grow with each write, which adds a journal commit to every vote's fsync; that was not built.
  The model tester `mirrors` showed that a restore or wipe between two stops of one second discards the first stop's time.
- **Cost:** For about 1 s after a stop, those times are in the future.
- **Test:** `test_second_rsync_skips_validator_logs`, which is expected to fail after a SIGKILL, and `test_rsync_after_short_run_skips_logs`.
- **Closed:** `up` refuses any copy without a clean stop, and [snapshots](../snapshots.md) back up a running network. The test passes.

## `--from DIR` still lacked the records

A model tester showed that 0.5.0 restored such a copy with 5 of 10 records and only a warning, since `rsync` skips `receipt.bin` too. It now copies the
[name of the last confirmed block](../launch-evidence.md#copies-of-a-running-network), and `--from` refuses logs without that block. Test: `test_restore_after_second_rsync_lacks_records`.

## A restore skips the files of a network that was killed just after a stop

**Open.** A model tester stopped a network, took a backup, resumed it, and killed it within 2 s of the stop. Its last writes then had the second that the stop had set in advance.
`rsync -a --delete` of the backup skipped the validators' logs and `receipt.bin`, and `up` resumed the later records, in 4 of 4 attempts. If it skips only some, `up` can refuse the directory.

Any future second can meet a later write. A past one would hide the files from `rsync --update`. A launch could wait until that second has passed. A script tried that with 4 validators on a busy machine:

| | Restores with the later records | Time of the resume |
|---|---|---|
| Unchanged | 5 of 5 | 0.42 to 0.56 s |
| With the wait | 0 of 5 | 1.27 to 1.76 s |

The wait works, but was not built in. It would triple each resume that follows a stop at once, for a case that needs a backup, a launch and a kill within 2 s, and loses no confirmed record.
Waiting only if an access time shows a backup would spare the others, but fails on mounts with `noatime`. `rsync --checksum` and an empty directory both avoid the case.
Test: the expected failure `test_rsync_restores_a_backup_over_a_network_that_was_killed_in_the_second_of_its_stop`.
