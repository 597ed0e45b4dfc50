# A counted request fault on several gateways delayed all writes

- **Found by** a model tester.
- **Symptom.** On 302 machines with two gateways, `refuse_write --count 200` left 810,731 of 1,400,000 records without a receipt. Five machines whose supervisors had slow fsyncs showed the same.
- **Cause.** The gateway's HTTP thread blocked on a commit of the controller for each selected request, one after the other.
- **Fix.** [Only a request that takes a turn waits, and such requests share commits](../counted-faults.md). A proposal with an unknown result is corrected later, so it no longer uses up a turn.
- **Cost.** Up to `count` requests per gateway still wait for the controller, although only `count` of all are selected. The plan has two further fields, which are optional.
- **Tests.** `test_counted_fault_delays_other_writes`, `test_counted_faults.py`, and the seeded `count_is_exact_with_failed_proposals_dropped_requests_and_returned_turns`.

## On real machines

The tests slow the controller with delayed fsyncs. Does the fix also hold if the round trip between machines slows it, which delays the writes and the gateways' lookups too?
Five machines with a long round trip should be the smallest network that shows the bug.

Five one-core machines with a round trip of 100 ms ran 10 validators and two gateways. A sixth sent 100 keyed writes a second for 10 s, to both gateways in turn, under `refuse_write --count 200`.
The builds alternated three times. The machines' traffic went through tunnels, and their speeds vary.

| | Refused | Saved | No answer within 40 s | Median of the saved | Their p99 |
|---|---|---|---|---|---|
| 0.5.0 | 54, 50, 53 | 0 | 946, 950, 947 | | |
| With the fix | 200 each | 800 each | 0 | 0.47, 0.43, 0.44 s | 2.6, 3.1, 1.9 s |

Without the fault, the median was 0.39 to 0.51 s and the p99 0.74 to 0.87 s. So the count is exact and the median is unchanged, but the writes that lose the race for a turn are still delayed.
`test_requests_beyond_the_count_do_not_wait_on_two_gateways` is expected to fail.
