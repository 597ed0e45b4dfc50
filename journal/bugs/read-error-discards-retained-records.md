# A read error or a damaged file of blocks made a gateway answer 410

**Found by** a model tester.

**Symptom.** After 3 s of EIO, or one inverted bit in its oldest `.blocks` file, a gateway answered 410 for all records without shards until its next start.

**Cause.** It read its first block once per second to find its first position. A failed read raised that position, which never fell again.

**Fix.** [One floor](../single-floor.md). The directive has the first position, and the code that derived it is deleted.

**Cost.** None.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`.
