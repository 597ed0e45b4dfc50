# A minority's end applies to a replacement's fault

**Found by:** the model tester `splits`. A regression of [merging ends](ended-fault-returns-after-even-partition.md).

**Symptom:** The coordinator starts and ends a fault in a minority of two machines. It is replaced, joins the majority, and starts another fault. That one ends when the other machine returns.

**Cause:** Only the minority knew the first id, so the replacement issued it again. An end named only the id.

**Fix:** An end also has the fault's `start_unix_ms`, which is set once and compared only for equality. Merges without a reused id are unchanged.

**Cost:** Up to about 110 kB per exchange instead of 25 kB, after 2,000 ends. No stored format changes.

**Open:** The id is still reused. An end of a fault that was not in force on its side, as after its expiry, has no start time, because it must apply to a fault of another side. It still ends the
replacement's fault. Skipping ids after a replacement was rejected, since nothing bounds how many a minority has issued.

**Failed attempt:** Recording an end, with its start time, at each expiry. The replacement's fault then survived the merge in a unit test. But expiries evicted the ends of commands:
after 2,000 of them, a fault that a command had ended in the minority returned. A separate list of expiries would change the machines' messages.

**Tests:** `test_replacement_reuses_ended_id`, `end_in_a_minority_does_not_apply_to_a_replacements_fault_with_the_same_id`.

**Closed** by [the controller](../controller.md). Only the controller issues ids. `test_replaced_controller_reuses_no_id` shows it.
