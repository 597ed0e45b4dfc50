# A healed launch fault returns through a rebooted machine

**Found by:** the model tester `splits`. 0.3.0 has it too.

**Symptom:** A cut-off machine heals a fault that started at launch, while the majority changes its plan. It then meets a rebooted machine before the majority. The fault is in force again, also after the partition.

**Cause:** The rebooted machine's plan, of term 0, replaces the outdated one. `merge_ends` takes it for a new launch, and drops the ends of launch faults.

**Failed attempt:** Applying those ends to a plan of term 0. A majority that has restarted as a whole then omits its launch faults if a minority has ever healed, which
`restarted_majority_starts_the_launch_faults_that_an_outdated_minority_has_healed` shows.

**Fix:** A plan of term 0 keeps the ends and heals of the plans that it replaces, with their term, in `pending_ends`. They apply to a running plan of that term as in a direct merge. A new term drops them.

**Cost:** Until then, an exchange has those ends twice. No stored format changes.

**Limit:** The launch faults are in force on the rebooted machine's side until it reaches the running plan, as after any reboot: it cannot tell whether all machines have restarted.
`test_launch_fault_returns_beside_rebooted_machine` is expected to fail.

**Tests:** `test_end_lost_via_rebooted_machine`, `ends_of_outdated_minorities_reach_the_running_plan_through_restarted_machines`.

**Closed** by [the controller](../controller.md). A rebooted machine has no plan of its own. `test_rebooted_machine_in_minority_starts_no_launch_fault` shows it.
