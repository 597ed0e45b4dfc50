# `bench` listed a fault as unfired that had delayed its draws

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** A beacon stall that began after the last receipt was in `faults_unfired`, and its 15 s were in `draw_p99_ms`.
- **Cause:** The faults were read at the last receipt. On a network that `bench` has not started, no heal cancels the schedule while it waits for the draws.
- **Fix:** The faults are read again after that wait.
- **Test:** `a_fault_that_starts_while_bench_waits_for_its_draws_is_not_unfired`.
