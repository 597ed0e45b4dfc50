# Each retry of a waiting write kept its own copy

- **Found by:** a model tester.
- **Symptom:** With two gateways and no quorum, 200 attempts of one 8 MB write left 1.7 GiB.
- **Cause:** Each attempt became a routed write of its own, and the budget was released when it was encoded.
- **Fix:** Equal attempts share one, which holds its budget until it ends. [The design](../one-decision-per-write.md).
- **Cost:** One map entry per keyed write with several gateways.
- **Tests:** `test_retries_of_a_waiting_write_share_its_memory`.
