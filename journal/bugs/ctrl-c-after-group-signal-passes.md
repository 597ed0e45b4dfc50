# Ctrl-C after a script's `kill 0` gave exit code 0

Found by the model tester `copies`. A command with redirected input used the terminal and then ran `kill 0`. A later Ctrl-C reached
neither `run` nor its caller. No release has this bug.

**Cause.** The [earlier fix](command-shares-group-despite-redirected-input.md) detects Ctrl-C with a probe in the command's group, and
SIGTERM ended that probe.

**Fix.** The probe blocks all signals but the terminal's, from before its `exec`.

**Cost.** None.

**Tests.** `test_ctrl_c_after_group_signal_passes`.
