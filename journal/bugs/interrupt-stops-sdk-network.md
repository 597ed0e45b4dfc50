# A Ctrl-C that the program handled deleted its network

- **Found by:** a model tester.
- **Symptom:** After Ctrl-C in a REPL, a debugger or a graceful shutdown, the started network and its records were gone.
- **Cause:** `up --exit-on-stdin-close` ran in the caller's process group.
- **Fix:** It leaves that group, unless its standard input is a terminal. That fixes all four SDKs at once, and .NET has no option for it. Ignoring SIGINT would have left SIGTERM and SIGTSTP to the group.
- **Cost:** Ctrl-C while the network starts reaches it only through the caller's exit or `close`.
- **Tests:** `test_interrupt_of_the_process_group_keeps_a_started_network`.
