# A backup from 0.3.0, restored over its upgraded directory, failed the audit

**Found by:** the model tester `restores`.

**Symptom:** `audit` and `run` exited with 2 on the healthy network. With `data_shards = 1` and a wipe since the upgrade,
`up` failed.

**Cause:** The backup has no `receipt.bin` or `owner.json`, so those of the discarded logs remained. Both files come from
fixes after 0.3.0.

**Fix:** A launch that finds version 1 of `history.json` removes both, also in a copy from `--from`. Before that launch, `audit` and `export`
still exited with 2, as another model tester showed. They now ignore `receipt.bin` by the same rule.

**Cost:** None.

**Tests:** `test_restore_over_upgrade_keeps_stale_files`, `test_restore_over_upgrade_keeps_stale_owner_file`.
