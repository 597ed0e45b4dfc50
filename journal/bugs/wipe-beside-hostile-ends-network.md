# A wipe beside hostile validators ended the network

- **Found by** the model tester `core`.
- **Symptom.** After a few accepted wipes beside `f` validators with `discard_parent`, `hide_block` or `equivocate`, more than `f` validators abstained, also after `heal`.
- **Cause.** These behaviors sign votes outside `Safety`. The replica saw its own signature above its last vote, took it for a rollback, and abstained durably.
- **Fix.** A validator that has ever been hostile ignores that evidence, also after a restart, and drops a stored abstention that came from it. A first version used the simulator's `is_byzantine` for "has been hostile", which also turned off the detection of real rollbacks there; a new test caught that.
- **Cost.** A formerly hostile validator no longer abstains after a `rollback`. It counts toward `f` anyway.
- **Tests.** `test_wipe_beside_hostile_ends_network`, `hostile_votes_are_no_evidence_of_a_rollback_even_after_a_restart`, `formerly_hostile_validator_ends_a_stored_abstention_for_a_rollback`, `formerly_hostile_validator_does_not_abstain_for_its_own_signature`.
