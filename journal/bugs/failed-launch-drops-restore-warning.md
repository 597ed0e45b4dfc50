# A failed launch dropped the warning of its restore

- **Found by:** a model tester.
- **Symptom:** After `up --from COPY` had failed at a busy port, the next `up` started the restored network without a word on missing records.
- **Cause:** The result of the restore was only in memory.
- **Fix:** `history.json` has it until a launch has reported it.
- **Cost:** None.
- **Tests:** `test_failed_launch_drops_restore_warning`.
