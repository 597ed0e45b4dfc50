# Two gateways exceeded a fault's `count`

- **Found by:** the model tester `stalls`.
- **Symptom:** A `count` of 5 selected 10 requests. The tests had hidden it by a `heal`, and by accepting up to 998 further refusals.
- **Cause:** Each gateway counted alone until the supervisor told it of the end.
- **Fix:** A machine's gateways share the [counter file](fault-count-resets-after-gateway-crash.md). The `heal` is removed, and the test accepts no further refusal. A gateway also sends each selection to the gateways of other machines, and delays the response until they have it. Simultaneous requests to different machines can still exceed the count: excluding that needs one owner of the count, and a fault could then select nothing while the owner is unreachable.
- **Cost:** On several machines, a selected request takes one more round trip, or 1 s once when a gateway has become unreachable.
- **Tests:** `test_fault_count_exceeded_on_two_gateways`, `test_fault_count_exceeded_on_two_machines` and `test_gateways_of_one_machine_count_a_remote_selection_once` in `tests/regressions`; `a_gateway_learns_without_a_heal_that_the_gateways_have_reached_the_count`.

**Closed** by [the controller](../controller.md). The controller commits each change of a shared count. `test_simultaneous_requests_to_two_machines_do_not_exceed_count` shows it.
