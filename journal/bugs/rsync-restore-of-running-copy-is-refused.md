# A running copy that `rsync` restored in place was refused

- **Found by:** the model tester `snapshots`.
- **Symptom:** `up` asked for `running-copy`, or the audit reported "confirmed records are lost".
- **Cause:** `rsync` skips the unchanged `genesis.json`, whose inode and change time identified the original.
- **Fix:** `liveness.bin` also has its own inode number and creation time.
- **Cost:** None.
- **Rejected:** Its change time. The kernel's write at a SIGKILL alters that, and a failing file system can keep the time without the data. A killed network would then count as a running copy.
- **Limit:** `rsync --inplace` keeps the inode, so that restore may need `running-copy`.
- **Tests:** `test_rsync_restore_of_running_copy_is_refused`.
