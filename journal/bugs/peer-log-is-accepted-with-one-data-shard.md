# With `data_shards = 1`, a validator accepted a peer's log

- **Found by:** the model that added `owner.json`, by reading its check.
- **Symptom:** A validator whose `chain.log` was replaced with a peer's started with that peer's voting state.
- **Cause:** An `owner.json` that named another log was written again.
- **Fix:** The validator refuses a log with a voting state unless the file names it, or lists it among its earlier logs.
- **Cost:** Its own log from before a wipe is refused too, until `owner.json` is deleted. A directory of 0.3.0 has no such file at its first start.
- **Tests:** `test_peer_log_is_accepted_with_one_data_shard`.
