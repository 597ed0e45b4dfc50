# A machine forwarded commands to another network

**Found by:** the model tester `lifecycle`.

**Symptom:** A new network was deployed host by host over an old one, with the same control token. `status` on a new machine
showed the old network, and `fault` wiped its gateway.

**Cause:** A supervisor's own requests had no `Wildgate-Instance`.

**Fix:** Its HTTP client sends the header with every request. A 421 from the coordinator's address counts as a missing
coordinator.

**Cost:** None.

**Test:** `test_forwarded_command_reaches_other_network`.
