# A gateway's restart during a copy failed the copy's audit

- **Found by:** the model tester `disks`.
- **Symptom:** The audit reported lost records, which were confirmed only after the logs had been copied.
- **Cause:** `history.json` was newer than the logs.
- **Fix:** In a copy that is [recognized as that of a running network](copy-of-killed-network-drops-records.md), `up` forgets the confirmations of the last launch that are beyond the logs.
- **Cost:** None.
- **Rejected:** An attempt dropped the confirmations beyond the logs at a copy's first start. It would hide a real loss in the copy of a killed network, and was [undone](zeroed-sector-after-kill-is-silent-rollback.md).
- **Tests:** `test_gateway_restart_during_copy_fails_audit`, `test_running_copy_keeps_confirmations_of_earlier_launches`.
