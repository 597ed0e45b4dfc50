# A gateway's restart during a copy failed the copy's audit

- **Found by:** the model tester `disks`.
- **Symptom:** The audit reported lost records, which were confirmed only after the logs had been copied.
- **Cause:** `history.json` was newer than the logs.
- **Fix:** The first start of a copy of a running network drops the confirmations beyond its logs.
- **Cost:** A copy no longer reports such a loss of its original. A copy is recognized by the inode number in its `network.json`, so without that file, or restored into the original directory, it still reports the loss.
- **Tests:** `test_gateway_restart_during_copy_fails_audit`.
