# A script's `kill -HUP 0` after a prompt failed the run

Found by the model tester `copies`. A passing command with redirected input used the terminal and then sent SIGHUP to its own group.
`run` exited with 129, and its caller got the signal.

**Cause.** Any end of the probe by SIGINT, SIGQUIT or SIGHUP counted as the terminal's signal.

**Fix.** These signals end the probe only if `si_code` is `SI_KERNEL`.

**Cost.** A command that reads Ctrl-C in raw mode and signals its own group does not interrupt `run`; its exit code decides.

**Tests.** `test_group_signal_after_prompt_interrupts_run`.
