# Ctrl-Z did not stop a command with redirected input

Found by the model tester `copies`. The shell printed `Stopped`, and a command that had not used the terminal continued.

**Cause.** SIGTSTP reached only the group of `run`, and stops were forwarded only in the other direction.

**Fix.** If `run` is stopped and its job has lost the terminal, the reaper sends SIGTSTP to the command's group. It continues that
group only when `run` continues.

**Cost.** The command stops and continues up to 100 ms after `run`.

**Tests.** `test_ctrl_z_leaves_command_running`.
