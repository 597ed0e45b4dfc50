# A power loss emptied `network.json` and `settings.json`

**Found by:** the model tester `operator`.

**Symptom:** After a power loss the audit exited with 2 and the ports changed. After one in the first launch, `up` could not
parse `settings.json`.

**Cause:** Both files were renamed into place without an fsync. Genesis and keys were fsynced only while the nodes started.

**Fix:** Both are written durably, and genesis and keys are fsynced before the history is written. `init` fsyncs its output
too.

**Cost:** Two fsyncs per change of `network.json`, and a first launch waits for one fsync per key. Not measured.

**Tests:** `test_power_loss_empties_json_files`.
