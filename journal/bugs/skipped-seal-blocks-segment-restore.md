# A node without room for a seal never restored a damaged segment

**Found by** a model tester.

**Symptom.** Its heights answered 503 for as long as the disk was nearly full.

**Cause.** The failed seal ended each pass of the maintenance before the restore and the scrub.

**Fix.** Each step runs whatever the others return.

**Cost.** None.

**Tests.** `test_damaged_segment_is_restored_while_no_seal_fits`.
