# A copy during which the network stops never starts

- **Found by:** the model tester `copies`.
- **Symptom:** `up` fails with "6 validators have lost their voting state".
- **Cause:** `history.json` and `network.json` were copied last and show a clean stop, so the logs are not aligned.
- **Fix:** The copy is [recognized as that of a running network](copy-of-killed-network-drops-records.md) without those files. After a clean stop, logs are completed too if over `f` lack votes, but never truncated.
- **Limit:** If `liveness.bin` was read after the stop and blocks must be dropped, the files equal those after a rollback. `up` then needs the file `running-copy`.
- **Rejected:** Dropping blocks after a clean stop would also truncate the copy of a stopped network whose logs were rolled back.
- **Tests:** `test_stop_during_copy_never_starts`.
