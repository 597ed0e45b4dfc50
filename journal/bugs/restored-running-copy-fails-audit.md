# A running copy that is restored in place fails the audit

- **Found by:** the model tester `copies`.
- **Symptom:** After a gateway restart during the backup, `audit` reports "confirmed records are lost".
- **Cause:** `history.json` is newer than the logs.
- **Not fixed:** The files equal those after a real loss, which forgetting the confirmations would hide.
- **Tests:** `test_restored_running_copy_fails_audit`, which is expected to fail.
