# A restore kept the later log of a wiped node

- **Found by:** the model tester `vaults`.
- **How it showed:** A backup in which a node was wiped and down was copied over the directory. For a validator, `up` said that the network cannot recover. For a gateway, it brought the later records back.
- **Cause:** The backup had no file to replace that node's log, and the alignment took the later log for the longest chain.
- **Fix:** A stop lists the wiped nodes without files in `history.json`. The next launch wipes such a node again if its log is ahead of all others, and those include an intact quorum and reach the last confirmed block. One attempt listed a node only if its last crash was a wipe, and missed a second crash. It also missed a gateway on a full disk that had other files, as the model tester `volumes` showed. A placeholder log was rejected, because a wipe is documented to delete the log.
- **Second fix:** Backups of killed or running networks and of several machines lacked the list, as the model tester `mirrors` showed. Each machine now stores it after every wipe, and removes a node from it before that node starts.
  Such a list can be older than the logs, after a failed write or in a slow copy. So it never causes a removal: the launch is refused, and names both remedies. A removal needs a list from a clean stop on one machine,
  and no node starts until a launch has replaced that list and set `lacks_clean_stop`, in one atomic write. A declared copy of a running network ignores the list, and so does a proven one in another directory.
  In 120 SIGKILLs at random times around wipes of 100 ms, 15 left a node listed, and no launch was refused or removed a log.
- **Cost:** One optional field in `history.json`, and up to two more writes of that file per wipe. Until the next launch, an audit exits with 2. Any other copy of a running network is refused if a wipe ended during it and that node's log is the longest.
- **Still open:** Backups of earlier releases lack the list. Without it, the files equal those after a rollback of all other logs, in which the later log must stay.
  A running network's backup that is restored over another directory than its own equals a slow copy, which must start.
- **Test:** `test_restore_keeps_log_of_wiped_node`, `test_launch_keeps_earlier_log_of_wiped_node`, `test_restore_of_killed_network_keeps_log_of_wiped_node`, `test_restore_of_machines_keeps_log_of_wiped_node`,
  `test_launch_keeps_log_of_node_that_restarted_during_copy`, `test_history_lists_wiped_node_only_until_its_restart`. `test_restore_of_earlier_release_keeps_log_of_wiped_node` is expected to fail.
