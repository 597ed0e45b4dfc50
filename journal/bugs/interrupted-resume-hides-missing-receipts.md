# An interrupted resume made an incomplete export pass

- **Found by:** the model tester `disks`.
- **Symptom:** After a power loss `export` exited with 2. After an `up` that got SIGINT, it passed without the record.
- **Cause:** A null `supervisor_pid` was taken for a clean stop.
- **Fix:** `history.json` has `lacks_clean_stop` from a launch until the stop of a network that became ready. An intact network now also [has every proof](export-after-power-loss-lacks-receipts.md).
- **Cost:** One more write of the history at a stop.
- **Tests:** `test_interrupted_resume_hides_missing_receipts`, `votes_without_a_proof_are_no_receipt_only_if_proofs_were_fsynced_and_no_log_is_missing`.
