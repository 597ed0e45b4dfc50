# The old machine superseded an adopted gateway

- **Found by** the model tester `machines`.
- **Symptom.** A gateway that restarted on a cut-off machine committed its fence at the end of the partition, and was then stopped. No gateway was left.
- **Cause.** The supervisor asked a majority once per launch, not once per process.
- **Fix.** Each process needs a fresh majority, renewed every second until it is ready. That cannot stop a paused machine, so a superseded gateway is also restarted once after each adoption.
- **Cost.** A gateway does not restart in a minority, and starts one round trip after its fault ends.
- **Tests.** `test_old_machine_supersedes_adopted_gateway`, `gateway_restarts_only_with_a_majority`, `adopted_gateway_takes_its_writes_back_from_a_machine_that_was_paused_during_its_fence`.
