# An export passed without a record that the history listed as confirmed

- **Found by:** the model tester `upgrades`.
- **Symptom:** After `down`, and without the gateway's and one validator's directory, `export` passed with 0 of 1 records.
- **Cause:** A confirmed block above the proven chain was accepted if the validators held its shards.
- **Fix:** The audit is inconclusive if a confirmation has more records than the proven chain.
- **Cost:** Such a directory must be resumed before it can be exported.
- **Tests:** `test_export_ignores_known_confirmation`.
