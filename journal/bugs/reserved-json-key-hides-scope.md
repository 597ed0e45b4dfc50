# A reserved JSON key hid the `scope` of a record

- **Found by:** reading, after the same mistake was found in the storage of records.
- **Symptom:** Records of different hands on one key belonged together.
- **Cause:** `data` was parsed as a `serde_json::Value`, which rejects an object whose first key is `$serde_json::private::RawValue`.
- **Fix:** The pointer is resolved on the JSON text.
- **Cost:** None.
- **Tests:** `scope_is_found_beside_a_key_that_serde_json_reserves`.
