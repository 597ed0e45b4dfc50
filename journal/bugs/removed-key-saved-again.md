# The guide's recipes saved twice under `retain`

- **Found by:** a model tester.
- **Symptom:** A restarted server's payout had two receipts, and two instances claimed one term, with no fault after about 35,000 keys.
- **Cause:** A key that the index lacked counted as new, and a new client sends no age.
- **Fix:** The holder refuses the hashes of the newest removed keys. [The design](../removed-keys.md) has the argument for what remains.
- **Cost:** Up to an eighth of the size.
- **Tests:** `test_no_key_is_saved_again_after_a_wipe_a_takeover_or_a_restore`, `test_holder_without_the_removed_keys_takes_no_keyed_write`, `keeps_exactly_the_newest_keys_within_its_share`, and the retries of old keys in the history check.
