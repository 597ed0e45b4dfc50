# An export after the restore of the only validator host passed without confirmed records

**Found by:** the model tester `restores`.

**Symptom:** The validators' machine was replaced by an older backup while the gateway's machine ran. With the gateway down,
`export` passed with 3 of 23 confirmed records. The network also saved no more writes.

**Cause:** The audit read the confirmations of its own machine only.

**Fix:** It also fetches those of every machine that responds. That writes stop is right, since they would get positions that
have receipts. The manual lacked the step of restoring all machines together, and now has it. The model tester `archives` showed that only
the gateway with the later receipts stops: one that is restored too confirms their positions again. That loses more than `f` logs, which no promise covers.

**Cost:** An audit waits up to 2 s longer if a machine does not respond.

**Test:** `test_export_of_restored_validator_host_lacks_records`, which also follows that step.
