# With `data_shards = 1`, a validator accepted a peer's directory

- **Found by:** the model that wrote the check of a log's owner, by reading it.
- **Symptom:** Two exchanged directories started, each validator with the other's voting state.
- **Cause:** The owner was recognized by its shards, which are then all equal.
- **Fix:** Such a validator stores its index and its log's salt in `owner.json`, and refuses a log that the file gives to another.
- **Rejected:** An owner in the log itself would need a new log format.
- **Cost:** A new file, written once per log. A log that is copied without it took [another fix](peer-log-is-accepted-with-one-data-shard.md).
- **Tests:** `test_exchanged_directories_are_refused_with_one_data_shard`.
