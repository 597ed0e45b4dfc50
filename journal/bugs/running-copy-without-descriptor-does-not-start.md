# A copy of a running network did not start without `network.json`

- **Found by:** the model tester `disks`.
- **Symptom:** "3 validators have lost their voting state".
- **Cause:** An absent file counted as a clean stop, so the logs were not aligned.
- **Fix:** They are aligned unless both that file and `history.json` show a clean stop.
- **Cost:** A start without the file reads the logs once more.
- **Tests:** `test_running_copy_without_descriptor_does_not_start`, `test_kill_during_log_alignment_loses_nothing`.
