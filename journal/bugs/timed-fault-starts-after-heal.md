# A waiting fault started after `heal`

- **Found by:** the model tester `pauses`. It was a regression of [the wait for stopped processes](stopped-local-process-expires-timed-fault.md); no release has it.
- **How it showed:** A timed `refuse_write` waited for a stopped gateway. `heal` continued the gateway and reported that all faults had ended, and then the fault started.
- **Cause:** The fault was not yet in the plan.
- **Fix:** A heal during the wait fails the command with 422.
- **Cost:** None.
- **Test:** `test_timed_fault_starts_after_heal`.
