# An abandoned backup passed its audit without the running network's receipts

- **Found by:** the model tester `vaults`.
- **How it showed:** A network on two machines resumed an earlier backup and saved a record above the height of a later one. With the gateway down, `export` of the later backup passed.
- **Cause:** A confirmed block above the chain counted as covered if it had no more records than the chain.
- **Fix:** It counts as covered only if the logs also hold it as an uncommitted block.
- **Cost:** The audit of a backup is also inconclusive if its network has only added empty blocks, as it already was while a gateway ran.
- **Test:** `test_audit_passes_other_history_above_its_height`.
