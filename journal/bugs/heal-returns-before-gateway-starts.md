# `heal` returned before a gateway had started

- **Found by** the model tester `wipes`.
- **Symptom.** On several machines, `heal` exited with 0 while the gateway had no process, or could not start. 0.3.0 was correct.
- **Cause.** The fix for adopted gateways made each start wait for a majority's permit. A machine confirmed the plan before that.
- **Fix.** `heal`, `heal ID` and `adopt-gateway` wait until the gateway has started or failed. The confirmation of a plan cannot wait, because a permit needs such confirmations.
- **Cost.** Without a majority, a `heal` that must start a gateway fails after 8 s, and says that the faults have ended.
- **Tests.** `test_heal_returns_before_gateway_starts`, `gateway_restarts_only_with_a_majority`.
