# A scheduled fault has one id on each side of a partition

**Found by:** the model tester `splits`. **Open.**

**Symptom:** A scheduled fault starts during a partition. `end_fault` with the minority's id returns, and the fault is in force on all machines after the partition.

**Cause:** Each side follows the schedule with its own ids, and an end names one id.

**Rejected fixes** (by reasoning, not run): Matching ends by schedule entry and time. Both repeat in each launch, so this needs the comparison of launches that is
[itself unreliable](end-lost-via-rebooted-machine.md). Postponing the schedule without a majority would leave an even partition without its faults.

**Workaround:** End the other id too, or use `heal`, which covers both.

**Test:** `test_scheduled_fault_has_two_ids`.
