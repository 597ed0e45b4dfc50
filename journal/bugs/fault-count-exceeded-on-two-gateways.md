# Two gateways exceeded a fault's `count`

- **Found by:** the model tester `stalls`.
- **Symptom:** A `count` of 5 selected 10 requests. The tests had hidden it by a `heal`, and by accepting up to 998 further refusals.
- **Cause:** Each gateway counted alone until the supervisor told it of the end.
- **Fix:** A machine's gateways share the [counter file](fault-count-resets-after-gateway-crash.md). The `heal` is removed, and the test accepts no further refusal. Gateways on different machines can still exceed the count: a request would have to wait for the coordinator, which may be unreachable.
- **Cost:** None further.
- **Tests:** `test_fault_count_exceeded_on_two_gateways` in `tests/regressions`; `a_gateway_learns_without_a_heal_that_the_gateways_have_reached_the_count`.
- **Open:** `test_fault_count_exceeded_on_two_machines` shows it for gateways on different machines.
