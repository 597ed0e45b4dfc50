# A stale plan won, and wiped again

- **Found by** the model tester `machines`.
- **Symptom.** After a restart of the majority, a returning machine's plan replaced the majority's, and a healed wipe ran again beside a new one.
- **Cause.** Plan versions restart with each launch, and a merged crash fault counted as new.
- **Fix.** Versions have a term that only a majority raises, and machines store the highest version that a majority has held. Each wipe has a number per target, and never runs once that validator has recovered from it.
- **Cost.** On several machines, each change of the plan costs an fsync of `history.json`.
- **Tests.** `test_stale_minority_plan_wipes_validators`, `fault_that_the_majority_healed_before_its_restart_does_not_return`, `random_faults_restarts_and_partitions_stay_within_the_limits`.
