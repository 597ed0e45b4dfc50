# A signal to the process group reached the command twice

Found by the model tester `outside`. With a terminal as standard input, one `killpg` was delivered twice in 37 of 40 runs.

**Cause.** The command shared the group of `run`, which cannot tell a signal to the group from one to itself.

**Fix.** An idle probe process is in that group, and a signal is forwarded only if it did not end the probe. Making the
command the foreground group was rejected: it would take the terminal from a pager in the same pipeline, and Ctrl-C from a
calling script.

**Cost.** One more process on a terminal.

**Tests.** `test_group_signal_reaches_command_twice`; `test_stop_signal_reaches_command_once` guards redirected input, where
the bug did not show.
