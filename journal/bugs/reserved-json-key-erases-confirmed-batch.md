# One valid record erased its whole batch

- **Found by:** the model tester `clients`.
- **Symptom:** A record whose `data` had an object with the first key `$serde_json::private::RawValue` got a receipt. Its batch then read as placeholders on other gateways, in exports and after a wipe, and its idempotency keys were lost.
- **Cause:** Admission used the scanner, and decoding used `RawValue`, which refuses that key.
- **Fix:** The scanner alone accepts a record, in both places; `serde_json` only describes errors. Readers use `JsonText` instead of `RawValue`. A gateway fetches a stored placeholder again once per process, and rebuilds its key index. For a key that 0.3.0 saved twice, the index gives the first receipt and the audit a note.
- **Wrong guess:** Serde was thought to refuse the key in skipped fields too. Its source shows that only building a `RawValue` does.
- **Cost:** `idempotency.index` has version 3 and is rebuilt once. The Rust SDK's `data` fields changed their type. `JsonText` relies on the marker that `serde_json` uses for `RawValue`.
- **Tests:** `test_reserved_json_key_erases_confirmed_batch`, `data_with_a_marker_of_serde_json_is_admitted_and_decoded`, `a_batch_that_was_stored_as_placeholders_reads_whole`.
