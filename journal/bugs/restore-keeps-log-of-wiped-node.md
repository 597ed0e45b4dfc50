# A restore kept the later log of a wiped node

- **Found by:** the model tester `vaults`.
- **How it showed:** A backup in which a node was wiped and down was copied over the directory. For a validator, `up` said that the network cannot recover. For a gateway, it brought the later records back.
- **Cause:** The backup had no file to replace that node's log, and the alignment took the later log for the longest chain.
- **Fix:** A stop lists the nodes without files in `history.json`. The next launch wipes such a node again if its log is ahead of all others, and those reach the last confirmed block. A placeholder log was rejected, because a wipe is documented to delete the log.
- **Cost:** One optional field in `history.json`. Until that launch, an audit exits with 2. Backups of earlier releases, of killed networks and of several machines lack the list, and need an empty directory.
- **Test:** `test_restore_keeps_log_of_wiped_node`, `test_launch_keeps_earlier_log_of_wiped_node`.
