# A correct app got `duplicate_write` after 32 further reads

- **Found by:** the model tester `verdicts`.
- **Symptom:** An app that read before each of 45 equal bets got two findings.
- **Cause:** A reader kept 32 passes. Once the lookup's pass was dropped, a later height replaced the known one.
- **Fix:** A reader keeps each page that brought new entries for 60 s, and the inspector keeps the lowest height.
- **Cost:** 32 bytes for each such page.
- **Tests:** `test_false_duplicate_write_after_32_reads` in `tests/regressions`; `lookup_outlives_any_number_of_later_reads`.
