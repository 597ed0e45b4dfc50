# Open: a counted request fault on several gateways delays all writes

- **Found by** a model tester.
- **Symptom.** On 302 machines with two gateways, `refuse_write --count 200` left 810,731 of 1,400,000 records without a receipt. Without a controller, the gateway waits 10 s, selects nothing, and the fault can later fall short of its `count` by one per gateway.
- **Cause.** The gateway's HTTP thread blocks on a commit of the controller for each selected request, which took about a second there. The test shows that with paused supervisors; the large run was not profiled.
- **Direction.** Count keyed writes at the holder of the write lease, which sees them all, and await any other count outside the HTTP thread. No fix has been attempted.
- **Test.** `test_counted_fault_delays_other_writes` is expected to fail.
