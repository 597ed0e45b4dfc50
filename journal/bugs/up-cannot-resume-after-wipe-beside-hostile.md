# Launch faults kept a network from resuming

- **Found by** the model tester `core`.
- **Symptom.** A network with a `silent` validator that was stopped during a wipe failed every `up` after 120 s, and `heal` could not reach it.
- **Cause.** Launch faults started whatever was lost. Readiness needs a commit, and `heal` needs readiness. Likewise, a resume waited for a validator that a launch `partition` or `delay` cut off from the quorum.
- **Fix.** Until ready, the coordinator suspends lasting launch faults on validators if they and the lost validators could cost the quorum, and restarts them after the recovery. Readiness does not wait for validators that are cut off.
- **Cost.** Such a resume runs without its launch faults for up to two epochs and the repair.
- **Tests.** `test_up_cannot_resume_after_wipe_beside_hostile`, `resume_suspends_launch_faults_until_a_damaged_log_has_recovered`, `resume_does_not_wait_for_a_validator_that_launch_faults_cut_off`.
