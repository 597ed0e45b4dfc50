# A validator accepted another validator's log

- **Found by:** the model tester `limits`.
- **Symptom:** Seven of ten directories were replaced with one peer's. Each validator reported recovery, and a wipe of the gateway then lost every record.
- **Cause:** The file names no owner, and a shard was missing only if its checksum failed.
- **Fix:** At its start a validator checks the Merkle paths of a sample of its shards. It refuses a log that has only another validator's, and repairs the foreign part of one that an earlier release has continued.
- **Rejected:** Treating the log as wiped would destroy both logs after a swap of two directories.
- **Cost:** A few reads per start. With `data_shards = 1` all logs have the same shards, which took [another fix](peer-directory-accepted-with-one-data-shard.md).
- **Tests:** `test_copied_validator_log_loses_shards`.
