# `run` hung when its command configured the terminal

Found by the model tester `outside`. `run -- sh -c 'stty -echo </dev/tty' </dev/null` never ended on a terminal.

**Cause.** With redirected input the command was in a background group, which SIGTTOU stops.

**Fix.** Its group gets the terminal once the kernel stops it. The first fix kept it in the group of `run`, which
[broke scripts that signal their group](command-shares-group-despite-redirected-input.md).

**Tests.** `test_run_hangs_when_command_configures_terminal`.
