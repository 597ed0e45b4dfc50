# An export from a lagging machine replaced a complete one

- **Found by:** the model tester `upgrades`.
- **Symptom:** With only a lagging machine up, `export` passed with 0 of 50 records, and replaced the earlier file.
- **Cause:** One validator's answer was enough, and a gateway that did not answer counted as height 0.
- **Fix:** Without every gateway's answer, the honest validators that answer must intersect every quorum, and the chain must reach their highest certified block.
- **Cost:** Such an export exits with 2 until more machines run.
- **Tests:** `test_export_from_lagging_machine_drops_records`.
