# After a failover, an SDK reported retained records as removed

**Found by** a model tester.

**Symptom.** Gateway 2 answered 410 with a later `first_position` than gateways 0 and 1, and the SDKs took that as final.

**Cause.** Each kind of node had its own first position.

**Fix.** [One floor](../single-floor.md). The SDKs are unchanged, because a 410 is now true for the whole network.

**Cost.** None.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`, which reads all three gateways and a validator.
