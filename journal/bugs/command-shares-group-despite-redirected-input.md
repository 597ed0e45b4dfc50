# A script's `kill 0` interrupted `run`

Found by the model tester `requests`, before a release. Under a terminal and with redirected input, a passing script that
cleans up with `kill 0` gave exit code 143, and SIGTERM to `run` did not reach a wrapper script's children.

**Cause.** The fix of [a hang](run-hangs-when-command-configures-terminal.md) kept the command in the process group of `run`
whenever `/dev/tty` opened.

**Fix.** The command has its own group again unless standard input is a terminal. When SIGTTIN or SIGTTOU stops it, the reaper
makes that group the foreground group and continues it. A probe in the group detects Ctrl-C and Ctrl-Z, which are forwarded to the
group of `run`. A first version ended the probe at every SIGCHLD, and so lost Ctrl-C.

**Cost.** After such a prompt, a pager in the pipeline of `run` is in the background until the command ends. A command that ignores
both signals while its child uses the terminal still hangs, as in 0.3.0.

**Tests.** `test_command_shares_group_despite_redirected_input`, `test_stop_signal_reaches_children_of_wrapper_script`. Four more in
`test_user_command.py` guard Ctrl-C, Ctrl-Z, a background job and the return of the terminal.
