# A backup that was restored over its killed original resumed without later records

- **Found by:** a model, by reading the documents; a model tester showed it.
- **Symptom:** `cp -a` of a running network, 5 more writes, SIGKILL, and `cp -a backup/. network/`: `up` had 5 of 10 records, and confirmed position 5 again under the same instance id.
- **Cause:** The marker changes only at a launch and a stop, so the restore kept its inode. The documents called this undetectable.
- **Fix:** Each gateway [renames a file](../launch-evidence.md#copies-of-a-running-network) before its receipts. The marker is the original only with exactly the files that its launch created.
- **Cost:** One `rename` per commit with records. On a file system without creation times, [a second hard link](../launch-evidence.md#what-remains) shows `rsync --delete`, unless that has `-H` or the file system has no links.
- **Tests:** `test_copy_over_killed_original_is_resumed`, `test_killed_network_without_gateway_keeps_its_confirmations`.
