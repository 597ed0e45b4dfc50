# A validator kept voting into a deleted log

- **Found by:** the model tester `core`.
- **Symptom:** Two of four directories were deleted 10 s apart, with nothing pending in between. The next `up` could not recover.
- **Cause:** Only the start of a process looked for its directory.
- **Fix:** Each second a node checks that its log still has its name and its header, and the supervisor that the node's directory is the same. Otherwise the node is restarted as one that has lost its state.
- **Cost:** A few system calls per node and second. With more than `f` such losses at once, the network stops then instead of at its next start.
- **Tests:** `test_deleted_log_keeps_voting`, `a_running_validator_recovers_from_the_removal_of_its_log`, `damage_to_an_open_log_is_reported`.
