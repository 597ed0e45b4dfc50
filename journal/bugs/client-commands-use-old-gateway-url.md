# Client commands in `net` missed an adopted gateway

**Found by:** the model tester `upgrades`.

**Symptom:** After `adopt-gateway`, `tail --data-dir net` kept retrying the lost machine.

**Cause:** No process updates the `network.json` of that directory.

**Fix:** On several machines, `submit`, `tail`, `draw` and `bench` take the gateway's URL from the control API.

**Cost:** None.

**Tests:** `test_client_commands_use_old_gateway_url`.
