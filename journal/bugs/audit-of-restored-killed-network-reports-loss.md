# The audit reported a loss after the restore of a killed network's backup

- **Found by:** a model tester.
- **How it showed:** The backup of a killed or running network, in which a validator had never run, was copied over the directory. The audit exited with 1, although `up` then served every record of the backup.
- **Cause:** The audit took that validator's [later log](restore-keeps-log-of-unstarted-node.md) for the chain. It looked for such a log only if `network.json` had no supervisor's pid.
- **Fix:** It also looks if the directory's locks show no process, and exits with 2. The audit compares committed heights, because it verifies only committed blocks.
  A launch compares certified heights, because the network would commit those blocks.
- **Cost:** The same holds for a copy during which such a node first started, until its first launch.
- **Test:** `test_audit_of_restored_killed_network_reports_loss`.
