# A request fault that could select no more did not end

- **Found by** a test of [the counts in the plan](../counted-faults.md) after a reboot, and by a model tester after a `gateway_crash` under load.
- **Symptom.** The fault stayed listed until `heal`, and after a reboot its status showed too few requests. With four crashes, `count = 3000` stopped at 2,999 on one gateway and at 2,986 on two.
- **Cause.** The plan's counters decided which requests were selected, and the nodes' reports decided the end. The reports start again with a machine, and never have the turns of requests that died during their commit.
- **Fix.** Each share in the plan also states its gateway, and how many turns its requests have used. A proposal makes the shares of that gateway's earlier processes final, so their unused turns count toward the end, but not in the status.
  A restarted gateway makes such a proposal at its first matching request.
- **Rejected.** Summing the reports per boot misses those of the last moment before the reboot, and all of them if that machine was the controller. Showing unused turns in the status would claim that a fault had tested requests which it never affected.
- **Cost.** Up to one more commit after each batch of turns. No request waits for it, but the next turn can queue behind it.
- **Limits.** The unused turns were not given to later requests, [until a later fix](crashed-gateway-loses-turns.md). A gateway whose machine never returns keeps the fault listed if it had such turns.
- **Tests.** `test_fault_ends_by_its_count_after_a_reboot_of_its_gateway`, and `unused_turn_is_final_only_after_a_restart_of_its_gateway` in the gateway.
