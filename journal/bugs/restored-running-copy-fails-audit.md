# A running copy that is restored in place fails the audit

- **Found by:** the model tester `copies`.
- **Symptom:** After a gateway restart during the backup, `audit` reports "confirmed records are lost".
- **Cause:** `history.json` is newer than the logs.
- **Fix:** A copy is [recognized as that of a running network](copy-of-killed-network-drops-records.md) in any directory.
- **Cost:** None.
- **Rejected:** Forgetting the confirmations after any unclean stop would hide a real loss.
- **Tests:** `test_restored_running_copy_fails_audit`, `test_running_copy_resumes_in_original_directory`.
