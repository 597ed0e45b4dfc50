# A timed fault waited 10 s for a validator that it did not need

- **Found by:** the model tester `pauses`. It was a regression of [the wait for stopped processes](stopped-local-process-expires-timed-fault.md); no release has it.
- **How it showed:** With one validator stopped by SIGSTOP, each timed pause, crash or delay took 10 s to start.
- **Cause:** The wait selected processes by their role alone.
- **Fix:** A crash waits for no process, and a pause or delay with indexes only for those.
- **Cost:** None.
- **Test:** `test_timed_fault_waits_for_other_validator`.
