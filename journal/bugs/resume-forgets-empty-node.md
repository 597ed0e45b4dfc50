# A resume forgot that a node was wiped

- **Found by:** the model tester `tapes`.
- **How it showed:** A validator was wiped, and a launch fault kept it down through a resume. The restore of the following backup over the directory brought later records back.
- **Cause:** A stop listed only the nodes that were wiped since the last launch, so the [later log](restore-keeps-log-of-wiped-node.md) stayed.
- **Fix:** A launch marks the nodes of the stored list as wiped. The next stop lists those that still have no log.
- **Cost:** None.
- **Still open:** A kill forgets the list, as the model tester `fetches` showed. Keeping it stored while nodes run [was tried and undone](restore-keeps-log-of-wiped-node.md).
- **Test:** `test_restore_keeps_log_of_node_wiped_before_resume`, which is expected to fail with a kill.
- **Closed:** A stop lists every node without a log, and a [marker file](../snapshots.md#recognizing-a-copy) shows the restore. The test passes.
