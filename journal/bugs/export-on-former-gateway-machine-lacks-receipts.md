# An export on a gateway's former machine lacked receipts

- **Found by:** the model tester `lifecycle`.
- **Symptom:** On a partitioned machine whose gateway had been adopted elsewhere, `export` passed with 3 of 10 confirmed records.
- **Cause:** The superseded process answered, so the audit did not require answers from `f + 1` validators.
- **Fix:** On several machines it always does.
- **Cost:** With fewer honest answers, an audit exits with 2 even if every gateway answers.
- **Tests:** `test_export_on_former_gateway_machine_lacks_receipts`.
