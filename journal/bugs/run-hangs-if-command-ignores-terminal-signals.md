# `run` hung if its command ignored the terminal's signals

- **Found by** reading, and shown by a model tester.
- **Symptom.** With redirected input, a child that read `/dev/tty` stayed stopped if the command itself ignored SIGTTIN and SIGTTOU.
- **Cause.** The reaper hands over the terminal when `waitid` reports a stop, and that covers only its own children.
- **Fix.** A probe, which is the reaper's child and has only those two signals unblocked, is in the command's group. It must be there before the command's first read, but the group exists only after the command's fork.
  So the command sends its pid to the probe before `exec`, and waits until the probe has joined.
- **Rejected.** Starting the probe afterwards and sending the group SIGCONT, so that a stopped reader tries again: the command would see that signal.
- **Cost.** One more process, only with a controlling terminal and redirected input.
- **Test.** `test_run_hangs_if_command_ignores_terminal_signals`.
