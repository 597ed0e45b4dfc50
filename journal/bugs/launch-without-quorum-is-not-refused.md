# Launch faults without a quorum were accepted

- **Found by** the model tester `verdicts`.
- **Symptom.** 33 hostile validators and a crash of 30 made the launch hang for 120 s.
- **Cause.** The check counted only `silent`, and no fault with a `duration` or a `delay`.
- **Fix.** It also counts `invalid_signatures`, `hide_block`, `split_views`, delays from 24 s and durations from 120 s. Beside a crash of `f` of 4 validators, 0.3.0 became ready within 25 s with none of three seeds for `hide_block` and `split_views`, with two for `invalid_signatures` and `stall_leader`, and with all for `equivocate`.
- **Cost.** Some scenarios that started with a lucky seed, or after over 120 s on several machines, are refused. `stall_leader` votes, and is not counted, so it could [still block a launch](stall-leader-blocks-launch.md) with a bare quorum.
- **Tests.** `test_launch_without_quorum_is_not_refused`, `launch_faults_that_outlast_the_ready_timeout_without_a_quorum_are_refused`.
