# After 4,000 further faults, a fault that had tested nothing no longer made a run inconclusive

**Found by:** the model tester `apps`.

**Symptom:** A scenario's fault selected no request and ended. After 4,100 injected faults the run passed with
`--fail-on-inconclusive`.

**Cause:** The check reads the log of faults, which drops its oldest entries.

**Fix:** The log keeps the first such fault.

**Cost:** None.

**Test:** `test_evicted_fault_hides_inconclusive_run`.
