# The audit of a later backup reported lost records after a restore

- **Found by:** the model tester `ledgers`.
- **How it showed:** A network on two machines was restored to an earlier backup and saved records. `audit` of an intact later backup of its only validator host exited with 1.
- **Cause:** The [fix for earlier backups](audit-of-backup-reports-loss.md) still took a different block at a confirmed height for a loss, although the backup holds a history that the operator has abandoned.
- **Fix:** Such a block breaks `durable` only in a running directory, or in a chain that was fetched from the validators. In a stopped directory the audit is inconclusive.
- **Cost:** On a stopped validator host, a real loss that only another machine knows of gives exit code 2, not 1.
- **Test:** `test_audit_of_later_backup_reports_loss`.
