# A wipe during a copy left a log that `owner.json` did not name

- **Found by:** the model tester `snapshots`.
- **Symptom:** With `data_shards = 1`, the validator refused its own log.
- **Cause:** `owner.json` was read before the wipe, and `chain.log` after it.
- **Fix:** In a running copy, the alignment adds the log's salt to that file, after it has completed the voting states.
- **Cost:** In such a copy, a peer's `chain.log` with equal shards is accepted. A peer's whole directory is still refused.
- **Tests:** `test_wipe_during_copy_mismatches_owner_file`.
