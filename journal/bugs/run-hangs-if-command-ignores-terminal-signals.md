# Open: `run` hangs if its command ignores the terminal's signals

- **Found by** reading, and shown by a model tester.
- **Symptom.** With redirected input, a child that reads `/dev/tty` stays stopped if the command itself ignores SIGTTIN and SIGTTOU.
- **Cause.** The reaper hands over the terminal when `waitid` reports a stop, and that covers only its own children.
- **Direction.** Keep the probe, with both signals at their defaults, in the command's group from the start. No fix has been attempted.
- **Test.** `test_run_hangs_if_command_ignores_terminal_signals` is expected to fail.
