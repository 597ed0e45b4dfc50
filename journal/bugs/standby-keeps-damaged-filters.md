# A standby never repaired damaged key filters

- **Found by:** a model tester.
- **Symptom:** After one changed byte in `idempotency.index.filters-0`, its writes alternated between 200 and 503 for as long as commits continued.
- **Cause:** An update reported the wrong checksum as an error of the disk, which is retried on the same index. Only a lookup reopened it, and a standby makes none.
- **Fix:** The update reports damage, so the index is opened again and writes its filters anew.
- **Cost:** None.
- **Tests:** `update_that_meets_damaged_filters_reports_damage_and_the_next_open_repairs_them`.
