# A restart ended the repair of foreign shards

- **Found by:** the model that wrote the check of a log's owner, by reading it.
- **Symptom:** Once the sampled heights were repaired, the next start took the remaining foreign data for its own.
- **Cause:** That a height was missing was known only in memory.
- **Fix:** `owner.json` records that the log has foreign data, until a start has checked all of it and found none.
- **Cost:** One more start reads all shards.
- **Tests:** `test_restart_during_repair_keeps_foreign_shards`.
