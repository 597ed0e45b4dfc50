# A restore kept the later log of a wiped node

- **Found by:** the model tester `vaults`.
- **How it showed:** A backup in which a node was wiped and down was copied over the directory. For a validator, `up` said that the network cannot recover. For a gateway, it brought the later records back.
- **Cause:** The backup had no file to replace that node's log, and the alignment took the later log for the longest chain.
- **Fix:** A stop lists the wiped nodes without files in `history.json`. The next launch wipes such a node again if its log is ahead of all others, and those include an intact quorum and reach the last confirmed block. One attempt listed a node only if its last crash was a wipe, and missed a second crash. It also missed a gateway on a full disk that had other files, as the model tester `volumes` showed. A placeholder log was rejected, because a wipe is documented to delete the log.
- **Cost:** One optional field in `history.json`. Until that launch, an audit exits with 2.
- **Still open:** Backups of earlier releases, of killed or running networks and of several machines lack the list, as the model tester `mirrors` showed. Without it, the files equal those after a rollback of all other logs,
  in which the later log must stay.
- **Failed attempt:** Each machine stored the list after every wipe, and a launch refused a listed node's longest log. That fixed the three kinds of backup, but the model tester `tapes` got refusals without a restore of that kind:
  after a power loss that undid a wipe, after a heal on a full disk, after a second `rsync`, and for a running copy whose directory reused an inode. The list and the logs cannot change atomically, and the refusal advised deleting a live log.
  The required store also blocked `heal` on a full disk after a replacement. The change was undone.
- **Test:** `test_restore_keeps_log_of_wiped_node`, `test_launch_keeps_earlier_log_of_wiped_node`. `test_restore_of_killed_network_keeps_log_of_wiped_node` is expected to fail.
- **Closed:** A [marker file](../snapshots.md#recognizing-a-copy) shows the restore, and `up` refuses the later log instead of removing it. The tests pass.
