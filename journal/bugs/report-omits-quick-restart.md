# The report omitted a validator's restart

**Found by:** the second full run of the test queue, in `tests/dashboard/report.test.ts`.

**Symptom:** After `heal`, the report listed the restart of one of two crashed validators.

**Cause:** Outages come from observed states. No observation fell within the second validator's restart, which takes a few milliseconds.

**Fix:** A crashed validator that no fault targets counts as restarting, and the state is observed as soon as a change of faults is sent to the nodes.

**Test:** `restart_counts_from_the_end_of_its_fault`. The dashboard test is unchanged.
