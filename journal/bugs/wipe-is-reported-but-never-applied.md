# A wipe was reported although its disks were kept

- **Found by** a model developer, and the model tester `wipes`.
- **Symptom.** `fault` and the timeline showed a wipe as in force that was deferred beside a missing machine, or that expired while its target's own machine was down.
- **Cause.** Only the supervisor's log recorded a deferral, and a missing target caused none.
- **Fix.** A wipe also waits for its targets' machines, and ends if a target has recovered during a reboot of its machine. The response, the output of `fault`, the timeline and the reports say that the disks are unchanged. `fault` and `heal` name the machines that have not confirmed. `fault` still exits with 0, since the targets are down and the wipe will follow.
- **Cost.** A wipe with one target on a missing machine keeps all its targets down until that machine returns, or until `heal`.
- **Tests.** `test_wipe_is_reported_but_never_applied`.
