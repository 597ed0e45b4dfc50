# `stall_leader` beside a bare quorum blocked a launch

- **Found by** a model developer, who tried several behaviors beside a crash of `f` validators.
- **Symptom.** With some seeds, `up` timed out.
- **Cause.** The leader neither proposes nor resigns, and the others are too few to depose it. Over `f` validators are faulty, but a network takes no `heal` before it is ready.
- **Fix.** A launch whose quorum still depends on hostile validators after 15 s, or on delayed ones after 70 s, suspends its lasting faults until it is ready. Refusing such scenarios would also refuse many that work.
- **Cost.** Such a launch takes over 15 s, and its timeline has the faults twice. Once they are in force again, writes can stall until `heal`.
- **Tests.** `test_stall_leader_blocks_launch`, `overdue_launch_suspends_only_faults_that_leave_no_honest_and_prompt_quorum`.
