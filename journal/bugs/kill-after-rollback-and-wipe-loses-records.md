# After a rollback, wipes and a SIGKILL, `up` refused a complete network

- **Found by:** the model tester `lifecycle`.
- **Symptom:** Five of 13 logs had every shard, with `data_shards = 3`. `up` refused the directory, and started its copy with 31 of 60 confirmed records.
- **Cause:** The alignment of logs ignored the shards of three validators that had once been hostile.
- **Fix:** Their shards count. A block that needs them is dropped only in a copy of a running network, and only if it lacks a quorum of voters even with the most rollbacks that the limits allow.
- **Cost:** A start can wait for shards that a validator still withholds.
- **Tests:** `test_kill_after_rollback_and_wipe_loses_records`.
