# The replacement of an adopter kept the network from resuming

- **Found by:** a model tester.
- **Symptom:** Each `up --machines` failed with the advice to run `adopt-gateway`, which needs the running network.
- **Cause:** A share had only the keys of the original placement, and a supervisor added gateways only at its start and at that command.
- **Fix:** A replacement's share has the key of each gateway. A supervisor adds a gateway that the plan gives it if it has the key.
- **Cost:** Such a machine can sign as any gateway. The join token already gave each missing machine's keys.
- **Tests:** `test_replaced_adopter_prevents_resume`.
