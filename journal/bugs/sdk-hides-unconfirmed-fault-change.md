# The SDKs hid that a machine had not confirmed a change of faults

- **Found by:** a model, by reading the code.
- **Symptom:** A test went on as if the fault were in force, or had ended, on a machine that did not answer or had a stopped node.
- **Cause:** No SDK read `unreachable_machines`.
- **Fix:** All four raise an error with those hosts and the fault's id. A block with a fault ends that fault first, so that it does not reach the next test.
- **Cost:** A program that changes faults while a machine is down has to catch the error.
- **Tests:** `test_client_changes_faults_through_majority`, `test_sdk_ends_the_unconfirmed_fault_of_a_block`, `the_rust_sdk_changes_faults_only_with_a_majority`, `UseNetworkWithoutItsFirstMachine`.
