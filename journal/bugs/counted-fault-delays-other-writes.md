# A counted request fault on several gateways delayed all writes

- **Found by** a model tester.
- **Symptom.** On 302 machines with two gateways, `refuse_write --count 200` left 810,731 of 1,400,000 records without a receipt. Five machines whose supervisors had slow fsyncs showed the same.
- **Cause.** The gateway's HTTP thread blocked on a commit of the controller for each selected request, one after the other.
- **Fix.** [Only a request that takes a turn waits, and such requests share commits](../counted-faults.md). A proposal with an unknown result is corrected later, so it no longer uses up a turn.
- **Cost.** Up to `count` requests per gateway still wait for the controller, although only `count` of all are selected. The plan has two further fields, which are optional.
- **Tests.** `test_counted_fault_delays_other_writes`, `test_counted_faults.py`, and the seeded `count_is_exact_with_failed_proposals_dropped_requests_and_returned_turns`.
