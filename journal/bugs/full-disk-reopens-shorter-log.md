# A gateway never resumed if its log was deleted or damaged while its disk was full

- **Found by:** the model tester `ledger`.
- **Symptom:** With space on the disk again, writes and reads still got 503.
- **Cause:** After a failed write the log was opened again, shorter, and the commits in memory did not extend it.
- **Fix:** A gateway whose reopened log is shorter is restarted, and fetches what it lacks.
- **Cost:** Its open requests end without an answer.
- **Tests:** `test_full_disk_reopens_shorter_log`.
