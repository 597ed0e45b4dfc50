# A launch wipe ignored a deleted directory

- **Found by** the model tester `core`.
- **Symptom.** After `rm -r validators/1`, `up` wiped validator 0 and said that the network cannot recover.
- **Cause.** The plan fired launch faults before any directory or log had been examined.
- **Fix.** On a resume, wipes and rollbacks without `at` start at ready, under the usual limit. A missing directory also counts while its validator is down.
- **Cost.** Such a fault starts at ready, not at launch.
- **Tests.** `test_launch_wipe_ignores_deleted_directory`, `resume_postpones_a_launch_wipe_until_ready_and_keeps_its_targets`, `deleted_directory_of_a_crashed_validator_counts_toward_the_limit`.
