# `explore --scenario` said that a failure needs no fault

Found by a model tester. Only the faults of the scenario caused it.

**Cause.** A failure listed only the faults of its schedule.

**Fix.** Without any, it lists those of the scenario. They are not shrunk.

**Cost.** None.

**Test.** `test_failure_names_the_port_and_the_faults_of_the_scenario`.
