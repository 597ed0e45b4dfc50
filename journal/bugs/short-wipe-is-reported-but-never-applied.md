# Concurrent short wipes were reported and never applied

Found by the model tester `copies`. Four concurrent wipes of 1 ms on three machines got 200, and two validators kept their disks.

**Cause.** Only the active fault carried the wipe, and it could expire before the target's machine acted on the plan.

**Fix.** The plan keeps the losses of expired faults until their validators have recovered. A supervisor applies each loss number once.

**Cost.** The plan that machines exchange has a new field; nothing stored changes. A machine that reboots before its validator has
recovered applies the loss again, as it did for a fault still in force, and `heal` does not cancel that. The validator counts as lost throughout.

**Tests.** `test_short_wipe_is_reported_but_never_applied`, and the unit test
`expired_wipe_stays_due_until_its_target_has_recovered`.
