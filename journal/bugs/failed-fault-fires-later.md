# A failed `fault` took effect later

- **Found by** the model tester `operator`.
- **Symptom.** A wipe failed on a full disk, and ran once there was space.
- **Cause.** The fault entered the plan before the history was stored.
- **Fix.** The history is stored first. A fault whose command fails afterwards is ended. Writes that only record statuses no longer fail a command that has taken effect.
- **Cost.** On a full disk, `network.json` can have old pids after a command.
- **Tests.** `test_failed_fault_fires_later`.
