# After a SIGKILL, a diverged log was written into every validator

- **Found by:** the model tester `disks`.
- **Symptom:** With `gateways/0` from a diverged copy, `up` changed all validators' logs, and the network never started again. Release 0.3.0 did not have this bug.
- **Cause:** The alignment of logs took the highest certificate without checking that its chain extended the others.
- **Fix:** It first compares the proven chains, and refuses the launch with the name of the foreign log. An IO error refuses it too; that log had counted as absent.
- **Cost:** A pairing check per log, if the logs need aligning.
- **Tests:** `test_diverged_log_after_kill_ends_network`.
