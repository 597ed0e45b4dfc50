# After a failure of the coordinator's disk, no fault could end

**Found by:** the model tester `restores`.

**Symptom:** The disk failed while a wiped validator recovered. `heal` then failed on every machine with "no fault has
ended", and draws stayed pending.

**Cause:** An earlier fix made every change of directives wait for the stored history. That had a recovery on another
machine, on which no local directive depends.

**Fix:** Directives wait only for a local node's own first start, hostility, loss or adoption, and for the start of a fault.
The error is still returned, so the machine counts toward no majority, and `heal` reports it after the faults have ended.

**Cost:** None. That coordinator still refuses new faults, with the disk's error.

**Test:** `test_coordinator_disk_failure_blocks_heal`.
