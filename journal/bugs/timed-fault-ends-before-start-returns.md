# A timed fault ends before the call that starts it returns

**Found by:** the model tester `pipelines`.

**Symptom:** With one of 4 machines paused, `inject_fault` with a `duration` of 5 s returned after 10.3 s.

**Cause:** `apply_new_fault` waits for the `EXCHANGE_TIMEOUT` of the paused machine while the duration elapses.

**Fix:** The start of a timed fault does not wait for a machine that has left an exchange unanswered and sent nothing
since. That alone misses a machine that was paused within the last 10 s, so one exchange precedes the start, and any
timeout elapses there. `is_reachable` was not used, because it is also false before a new coordinator's first exchange.

**Cost:** One more exchange per timed fault. A machine that stops between the two exchanges, which are milliseconds
apart, still delays the response.

**Test:** `test_timed_fault_ends_before_start_returns`.
