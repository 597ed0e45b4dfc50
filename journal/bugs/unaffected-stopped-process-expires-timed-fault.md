# A stopped process uses up a timed fault that does not affect it

**Found by:** the model tester `migrations`. A regression of [selecting the awaited processes](timed-fault-waits-for-other-validator.md).

**Symptom:** An operator is stopped with SIGSTOP for 6 s, and a `beacon_stall` expires meanwhile. `fault refuse_write --duration 2s` returns after its duration. After a stop of 20 s, it fails.

**Cause:** The wait before the start skipped the operator. The wait after it included every local process with an unacknowledged directive, also an earlier one.

**Fix:** Both waits of a timed fault skip the same stopped processes.

**Cost:** None.

**Test:** `test_unaffected_stopped_process_expires_timed_fault`.
