# A short wipe got 422 although it had wiped the disk

Found by the model tester `copies`. On three healthy machines, a few percent of wipes of 1 ms got "ended without changing a disk".
No release has this bug.

**Cause.** The [earlier fix](wipe-is-reported-but-never-applied.md) cleared `is_disk_change_deferred` only in the plan. The fault could
expire before the fault log had copied the flag.

**Fix.** `change_plan` updates the fault log under the same lock. [Another fix](short-wipe-is-reported-but-never-applied.md) ensures
that the disk changes.

**Cost.** None.

**Tests.** `test_applied_wipe_is_reported_as_refused`, which repeats the race 40 times.
