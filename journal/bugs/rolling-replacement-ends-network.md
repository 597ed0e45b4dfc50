# `status --wait` answered from the statuses of ended processes

- **Found by** the model tester `upgrades`.
- **Symptom.** After a replacement within one second, `status --wait` succeeded at once. The next replacement then ended the network.
- **Cause.** The coordinator served the statuses of its last exchange.
- **Fix.** A machine announces each start before `up --host` returns, and the others drop its statuses.
- **Cost.** One request to each machine per start. A restart waits up to 1 s for machines that do not answer.
- **Tests.** `status_has_no_process_from_before_the_restart_of_a_machine`.
