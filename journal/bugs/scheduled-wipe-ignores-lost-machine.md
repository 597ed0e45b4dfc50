# A wipe beside a lost machine ended the network

- **Found by** the model tester `upgrades`.
- **Symptom.** A scheduled wipe ran while a machine was lost with its disk. After the replacement over `f` validators lacked their state.
- **Cause.** The validators of a machine that did not answer counted as intact.
- **Fix.** If they and the lost ones exceed `f`, the targets crash and keep their disks until that machine answers. The wipe then runs, or the fault ends if the machine has lost its state. Refusing it was considered: that also refuses wipes beside a rebooting machine, or one that only the coordinator cannot reach.
- **Cost.** Such a fault lasts until the machine returns or `heal`, after which the disk is unchanged.
- **Tests.** `wipe_keeps_its_disk_until_a_missing_machine_returns_with_its_own`, `wipe_beside_a_missing_machine_runs_only_if_that_returns_with_its_disk`.
