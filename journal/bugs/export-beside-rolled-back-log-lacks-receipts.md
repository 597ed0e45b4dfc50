# An export beside a rolled-back log lacked a receipt

- **Found by:** the model tester `copies`.
- **Symptom:** After a SIGKILL and a restore of the leader's log from a backup, `export` and `audit` passed with 10 of 11 records.
- **Cause:** The audit assumed that logs with intact voting states have every commit proof. An older copy has such a state too.
- **Fix:** A log that lacks a vote from a stored certificate is not intact. The audit then exits with 2 if a quorum may have voted for an unproven commit.
- **Cost:** After an unclean stop, the audit reads the blocks above the shortest log once more. A hostile validator that votes without storing it counts as rolled back.
- **Limit:** A rollback that loses no vote of a stored certificate took [another fix](audit-after-short-rollback-lacks-last-receipt.md).
- **Tests:** `test_export_beside_rolled_back_log_lacks_receipts`, `votes_without_a_proof_are_no_receipt_only_if_proofs_were_fsynced_and_no_log_is_missing`.
