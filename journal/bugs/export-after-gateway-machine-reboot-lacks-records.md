# An export passed without confirmed records after the gateway's machine had rebooted

- **Found by:** the model tester `archives`.
- **How it showed:** The only validator host was restored from a backup, and the gateway's machine was killed and restarted. `export` passed with 3 of 23 confirmed records.
- **Cause:** A machine [reported](export-of-restored-validator-host-lacks-records.md) only the confirmations of processes whose end its supervisor had seen.
- **Fix:** It also reports its gateways' `receipt.bin`. The first attempt reported [only its height](restored-host-overtakes-last-receipt.md).
- **Cost:** None.
- **Test:** `test_export_of_restored_validator_host_lacks_records[True]`.
