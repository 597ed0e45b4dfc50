# A healed launch fault returns through a rebooted machine

**Found by:** the model tester `splits`. 0.3.0 has it too. **Open.**

**Symptom:** A cut-off machine heals a fault that started at launch, while the majority changes its plan. It then meets a rebooted machine before the majority. The fault is in force again, also after the partition.

**Cause:** The rebooted machine's plan, of term 0, replaces the outdated one. `merge_ends` takes it for a new launch, and drops the ends of launch faults.

**Failed attempt:** Applying those ends to a plan of term 0. A majority that has restarted as a whole then omits its launch faults if a minority has ever healed, which
`restarted_majority_starts_the_launch_faults_that_an_outdated_minority_has_healed` shows. A fix must store the ends with their term, unapplied, until the rebooted machine knows its own.

**Workaround:** Repeat `heal`.

**Test:** `test_end_lost_via_rebooted_machine`.
