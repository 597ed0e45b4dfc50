# A scheduled fault has one id on each side of a partition

**Found by:** the model tester `splits`.

**Symptom:** A scheduled fault starts during a partition. `end_fault` with the minority's id returns, and the fault is in force on all machines after the partition.

**Cause:** Each side follows the schedule with its own ids, and an end names one id.

**Fix:** The end of a scenario's fault also names its term, schedule entry and scheduled time, which are equal on all sides. A merge ends the fault with those three under any id.

**Rejected fixes** (by reasoning, not run): Postponing the schedule without a majority would leave an even partition without its faults.
Equal ids on both sides would not rise, and the fault limits recognize a new fault by its higher id.

**Cost:** About 70 bytes per such end in an exchange. No stored format changes.

**Limit:** The two ids remain. The losing side's id ends with the partition, so a later end needs the id that `status` then lists.
`test_minority_id_ends_scheduled_fault_after_partition` is expected to fail.

**Tests:** `test_scheduled_fault_has_two_ids`, `end_of_a_scheduled_fault_applies_to_the_same_start_in_the_same_term`.

**Closed** by [the controller](../controller.md). Only the controller runs the schedule. `test_scheduled_fault_starts_once_in_partition` shows it.
