# A wipe failed a node whose directory is a mount point

- **Found by** the model tester `volumes`.
- **Symptom.** With a volume at `gateways/0`, `disk = "wipe"` left the gateway `failed` with EBUSY. The first `up` after a restore
  failed likewise when it removed a [leftover log](restore-keeps-log-of-wiped-node.md).
- **Cause.** `remove_directory` removed all entries, and then returned the error of `rmdir` on the mount point.
- **Fix.** It accepts EBUSY if the directory is then empty. An empty node directory already counted as an absent one.
- **Cost.** None.
- **Tests.** `test_wipe_of_mount_point_fails_node`.
