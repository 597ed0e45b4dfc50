# The end of one fault drops the next after a partition

**Found by:** the model tester `lobbies`. A regression of [an earlier fix](sdk-fails-in-partial-partition.md).

**Symptom:** Two equal machines are partitioned. An SDK starts and ends a fault, and starts another. That one is gone after the partition.

**Cause:** The SDK repeated the end on the other side. That counts as a change there, and the former coordinator's later `majority_clock_ms` made its plan win.

**Fix:** A repeated end has `?repeated=true`, and [counts as no change](ended-fault-returns-after-even-partition.md). The first attempt repeated an end only after a
majority had made it, which left the fault in force on the other side of an even partition.

**Cost:** One query parameter.

**Test:** `test_ended_fault_drops_next_fault`.
