# A timed fault waited 10 s for a validator that it did not need

- **Found by:** the model tester `pauses`. It was a regression of [the wait for stopped processes](stopped-local-process-expires-timed-fault.md); no release has it.
- **How it showed:** With one validator stopped by SIGSTOP, each timed pause, crash or delay took 10 s to start.
- **Cause:** The wait selected processes by their role alone.
- **Fix:** A crash waits for no process, and a fault with indexes only for those, unless it changes other nodes too. A request fault waits for operators only if it is about rounds.
- **Cost:** The targets of `leader` and `count` are chosen at the start, so those faults still wait for every process of their role.
- **Test:** `test_timed_fault_waits_for_unaffected_process`.
