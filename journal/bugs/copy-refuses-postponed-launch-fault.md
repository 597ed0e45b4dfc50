# `--from` refused a launch wipe that was only postponed

- **Found by** reading, as a suspected bug.
- **Symptom.** A copy of a directory with an unrecovered validator was refused if its scenario had a launch wipe or rollback.
- **Cause.** `check_launch` took every launch fault that had not started for refused.
- **Fix.** It accepts postponed ones.
- **Cost.** None.
- **Tests.** `copy_accepts_a_launch_fault_that_is_only_postponed`.
