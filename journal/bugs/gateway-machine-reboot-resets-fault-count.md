# A reboot of the only gateway's machine reset a fault's count

- **Found by** a model tester.
- **Symptom.** `drop_request` with `count = 4` dropped 7 writes. `skip` restarted too, and an adoption had the same effect.
- **Cause.** With one target, the counters were in a file in the supervisor's memory, and not in the replicated plan.
- **Fix.** On several machines they are [in the plan](../counted-faults.md), unless the fault counts `per_key`.
- **Cost.** A selected request waits for a commit of the controller. A skipped one does not, so a reboot forgets the skips of the last commit.
- **Follow-up.** The fault then selected exactly its `count`, but [did not end](exhausted-fault-stays-listed.md).
- **Test.** `test_gateway_machine_reboot_resets_fault_count`.
