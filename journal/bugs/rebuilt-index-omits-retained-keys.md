# A rebuilt or restored index lacked the keys of records that the gateway served

- **Found by:** a model tester.
- **Symptom:** After a wipe, a deleted index or `--from`, a retry was saved again, and both records were readable.
- **Cause:** A new index started at the first height with shards, above the first retained one.
- **Fix:** It starts at the floor, and the hashes of removed keys continue it below.
- **Cost:** A rebuild reads all retained records.
- **Tests:** `test_no_key_is_saved_again_after_a_wipe_a_takeover_or_a_restore`, `the_index_never_claims_a_height_above_a_lost_file_with_retained_keys`.
