# The audit of an intact backup reported lost records

- **Found by:** the model tester `archives`.
- **How it showed:** While a network on two machines ran, `audit` of an older backup of its only validator host exited with 1.
- **Cause:** The [fix for restored hosts](export-of-restored-validator-host-lacks-records.md) took every block that another machine had confirmed, and that the directory lacked, for a loss.
- **Fix:** Such a block contradicts the chain only if the chain has another at its height. A later one makes the audit inconclusive.
- **Cost:** A real loss that only another machine knows of gives exit code 2, not 1.
- **Test:** `test_audit_of_backup_reports_loss`.
