# An export over the network lacked the latest receipt

- **Found by:** the model tester `machines`.
- **Symptom:** With hostile leaders, 7 of 141 exports passed without a confirmed record.
- **Cause:** The download ended at the honest validators' highest commit, and only the leader had the last certificate.
- **Fix:** It continues to the highest height of all gateways, or to the highest certified block if one does not answer.
- **Cost:** Such an export waits for the next block.
- **Tests:** `test_remote_export_lacks_receipt`, `an_audit_covers_a_commit_that_no_honest_validator_has_reported`.
