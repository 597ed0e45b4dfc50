# `run` hung when its command configured the terminal

Found by the model tester `outside`. `run -- sh -c 'stty -echo </dev/tty' </dev/null` never ended on a terminal.

**Cause.** With redirected input the command was in a background group, which SIGTTOU stops.

**Fix.** It stays in the group of `run` whenever there is a controlling terminal. The subreaper ends its descendants without
a group.

**Cost.** There, a signal to `run` alone is forwarded only to the command, and the command's `kill 0` reaches `run`.

**Tests.** `test_run_hangs_when_command_configures_terminal`.
