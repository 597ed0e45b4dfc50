# A reboot repeated the launch wipe

- **Found by** the model tester `machines`.
- **Symptom.** A machine that booted during another wipe wiped its intact validators. 8 of 16 lacked their state.
- **Cause.** Each start of a machine fired the launch faults against its own stale history, and applied them before it heard another machine.
- **Fix.** See [launch-wipe-ignores-deleted-directory](launch-wipe-ignores-deleted-directory.md). A rebooted machine takes over the running plan before its own becomes ready.
- **Cost.** None beyond that fix.
- **Tests.** `test_reboot_repeats_launch_wipe`, `resume_postpones_a_launch_wipe_until_ready_and_keeps_its_targets`.
