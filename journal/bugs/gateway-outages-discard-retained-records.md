# One outage of each gateway discarded retained records

**Found by** a model tester.

**Symptom.** Both gateways answered 410 for records that both still stored.

**Cause.** Shards went once any gateway had the records. The other one could never fetch those, and started its log after its gap.

**Fix.** [One floor](../single-floor.md). A gateway takes its first position only from the supervisor.

**Cost.** A size holds less history.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`, with a removal during an outage.
