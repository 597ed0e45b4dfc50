# A copy during which the network stops never starts

- **Found by:** the model tester `copies`.
- **Symptom:** `up` fails with "6 validators have lost their voting state".
- **Cause:** `history.json` and `network.json` were copied last and show a clean stop, so the logs are not aligned.
- **Not fixed:** Aligning after a clean stop would also truncate the copy of a stopped network whose logs were rolled back.
- **Tests:** `test_stop_during_copy_never_starts`, which is expected to fail.
