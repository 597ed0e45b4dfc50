# The end of one fault drops the next after a partition

**Found by:** the model tester `lobbies`. A regression of [an earlier fix](sdk-fails-in-partial-partition.md).

**Symptom:** Two equal machines are partitioned. An SDK starts and ends a fault, and starts another. That one is gone after the partition.

**Cause:** The SDK repeated the end on the other side. That counts as a change there, and the former coordinator's later `majority_clock_ms` made its plan win.

**Fix:** The SDKs repeat an end only after a majority has made it, whose plan then outranks every minority's.

**Cost:** Without a majority, an end acts on one side only, as in 0.3.0.

**Test:** `test_ended_fault_drops_next_fault`.
