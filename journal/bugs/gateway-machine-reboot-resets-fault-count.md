# A reboot of the only gateway's machine reset a fault's count

- **Found by** a model tester.
- **Symptom.** `drop_request` with `count = 4` dropped 7 writes. `skip` restarted too, and an adoption had the same effect.
- **Cause.** With one target, the counters were in a file in the supervisor's memory, and not in the replicated plan.
- **Fix.** On several machines they are [in the plan](../counted-faults.md), unless the fault counts `per_key`.
- **Cost.** A selected request waits for a commit of the controller. A skipped one does not, so a reboot forgets the skips of the last commit.
- **Still open.** The fault then selects exactly its `count`, but usually does not end, and its status shows too few requests. Both follow from the counters in the nodes' reports, which start again with the machine.
  The plan's counts cannot replace them, because they include turns that may still be returned. Adding up each rise of the reported sum would count a machine twice if its status were missing for a while. The reports would have to be summed per boot.
- **Tests.** `test_gateway_machine_reboot_resets_fault_count`. `test_fault_ends_by_its_count_after_a_reboot_of_its_gateway` is expected to fail. It passed in a few runs, presumably when the trace had all selections, which raises the count too.
