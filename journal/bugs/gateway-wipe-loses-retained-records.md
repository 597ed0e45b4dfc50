# A wipe of the gateway lost records for which `retain` had room

**Found by** a model tester.

**Symptom.** After `gateway_crash` with `disk = "wipe"`, or one damaged payload, the log started at the first record with shards. The audit passed. The documents had called this an exception to `durable`.

**Cause.** The shards went first, so an older record was only on the gateway's disk.

**Fix.** [One floor](../single-floor.md). The records that release 0.5.0 left without shards are in an archive that belongs to no node.

**Cost.** A size holds less history.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`; `test_records_without_shards_survive_wipes_until_the_size_removes_them`.
