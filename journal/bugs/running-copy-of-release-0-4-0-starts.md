# A copy of a running network of 0.4.0 started

- **Found by:** a model fixer, who tried to refute the argument that such a copy equals a killed network.
- **Symptom:** `up` started the copy if its logs agreed, although it could lack confirmed records.
- **Cause:** That release wrote no marker. It did write `liveness.bin`, with a thread id that the kernel clears at any exit, but no later release read it.
- **Fix:** Without a marker, a directory on one machine is a running copy if it has no stop, that id is set, and both `genesis.json` and `liveness.bin` are new files. `up` refuses it and names `--from`.
  Release 0.4.0 took either new file as proof, but only within one boot. Requiring both lets a network resume after a power loss and a remount or `chown`.
- **Cost:** A directory of 0.4.0 that was moved after a power loss needs `--from`, as those of later releases do.
- **Open:** Releases up to 0.3.0, and machines of 0.4.0, whose backups could then not be restored at all. A restore that skips either file also starts. See [the argument](../launch-evidence.md#what-remains).
- **Tests:** `test_running_copy_of_release_0_4_0_is_refused` and `test_network_of_release_0_4_0_resumes_after_a_power_loss`. The binary of 0.4.0 gave the same results for a running copy and for a copy after a kill.
  `test_running_copy_of_earlier_release_is_refused` and `test_running_copies_of_machines_of_release_0_4_0_are_refused` are expected to fail.
