# One bit in a gateway's `chain.log` deleted the only copy of records

**Found by** a model tester.

**Symptom.** `up` passed without a warning, and the oldest records answered 410.

**Cause.** A log with a damaged first frame is replaced, and its segments are deleted. That is right only if the node can fetch them again.

**Fix.** [One floor](../single-floor.md). Every retained record can be fetched again. The upgrade of a directory of release 0.5.0 refuses such a log, and names the remedy.

**Cost.** None.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`; `test_unreadable_gateway_log_stops_the_upgrade_and_every_copy`.
