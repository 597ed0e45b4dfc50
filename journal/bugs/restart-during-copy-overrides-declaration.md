# `running-copy` had no effect after a resume during the copy

- **Found by:** the model tester `snapshots`.
- **Symptom:** `up` refused the copy, with or without that file.
- **Cause:** `liveness.bin` was from the later launch, and its confirmed height, which no log had reached, took precedence.
- **Fix:** The declaration takes precedence, and the error names it. A block that a quorum may have stored before the copy is still never dropped.
- **Cost:** As for a copy from another boot, the audit of a declared copy cannot show that all logs were rolled back before the last launch.
- **Tests:** `test_restart_during_copy_overrides_declaration`.
