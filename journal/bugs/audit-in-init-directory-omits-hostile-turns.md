# An audit in the directory from `init` knew no later hostility

- **Found by:** the model tester `upgrades`.
- **Symptom:** It counted fewer hostile turns than the audit on a machine.
- **Cause:** No supervisor updates that directory's `network.json`.
- **Fix:** On several machines the audit also asks the control API.
- **Cost:** One request.
- **Tests:** `test_audit_in_init_directory_omits_hostile_turns`.
