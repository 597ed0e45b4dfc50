# A rollback or a wipe made a healthy machine count as an earlier backup

- **Found by:** a model tester.
- **Symptom:** Validator 1 of 4 was down, and validator 3 had a `crash` with `disk = "rollback"`. After `down`, their machine refused its own directory as "an earlier backup". So did copies of all machines, also after a wipe.
- **Cause:** [The comparison](../launch-evidence.md#copies-of-machines) assumed that at most `f` validators lack a certified block without a restore. A fault can remove it from `f` more.
- **Fix:** Up to `f` validators that the plan lists as rolled back are not behind. A backup can list one that has recovered since, so the lists of all answering machines are merged first. A copy needs the confirmed block only if over `f` of its validators have a voting state and no such rollback.
- **Cost:** Beside `f` rolled-back validators, a backup with up to `f` further ones starts, as it does beside hostile ones. Together they exceed the fault limit.
- **Tests:** `test_disk_fault_prevents_no_resume`, `test_backup_of_a_rolled_back_validator_that_has_recovered_is_behind`.
