# An export of a stopped 0.1.0 network lacked a receipt

- **Found by:** the model tester `lifecycle`.
- **Symptom:** After `down` of 0.1.0 and the loss of the leader's directory, `export` passed with 4 of 5 records.
- **Cause:** The audit assumed that every clean stop stores the last confirmation.
- **Fix:** Without one, it applies the rule for an unclean stop.
- **Cost:** Such an audit can exit with 2 until the network is resumed.
- **Tests:** `votes_without_a_proof_are_no_receipt_only_if_proofs_were_fsynced_and_no_log_is_missing`.
