# `retain` removed the shards of records whose only copy was damaged

**Found by** a model tester.

**Symptom.** The first positions answered 410 although the size had room.

**Cause.** The check before a removal read the gateway's slot tables, and no checksum.

**Fix.** [One floor](../single-floor.md). No removal depends on a gateway's copy, and the check is deleted.

**Cost.** A size holds less history.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`.
