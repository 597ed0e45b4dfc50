# A timed fault ends before the call that starts it returns

**Found by:** the model tester `pipelines`.

**Symptom:** With one of 4 machines paused, `inject_fault` with a `duration` of 5 s returned after 10.3 s.

**Cause:** `apply_new_fault` waits for the `EXCHANGE_TIMEOUT` of the paused machine while the duration elapses.

**Open:** No fix has been attempted. The call would have to skip machines that are already unreachable.

**Test:** `test_timed_fault_ends_before_start_returns`, which is expected to fail.
