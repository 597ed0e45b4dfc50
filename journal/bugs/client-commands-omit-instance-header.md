# `submit`, `tail` and `draw` used another network on a reused port

**Found by:** the model testers `operator` and `clients`.

**Symptom:** If another network took the port while a command ran, the command wrote to it or read from it, and exited with
0.

**Cause:** The instance id was checked once, on the control API.

**Fix:** Every request to the gateway has `Wildgate-Instance`, also the load of `bench`.

**Cost:** None.

**Tests:** `test_client_commands_omit_instance_header`, `test_bench_writes_nothing_to_another_network_on_its_port`.
