# Open: a reboot of the only gateway's machine resets a fault's count

- **Found by** a model tester.
- **Symptom.** `drop_request` with `count = 4` dropped 7 writes. `skip` restarts too, and an adoption has the same effect.
- **Cause.** With one target, the counters are in a file in the supervisor's memory, and not in the replicated plan.
- **Direction.** Replicating them would put [the controller on every such write's path](counted-fault-delays-other-writes.md), so both need one design. Starting from the controller's `request_count` would still miss the last selections. No fix has been attempted.
- **Test.** `test_gateway_machine_reboot_resets_fault_count` is expected to fail.
