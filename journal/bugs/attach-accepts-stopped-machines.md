# `attach` accepted a stopped network of several machines

- **Found by:** the model tester `connectors`.
- **Symptom:** After `down`, Python and TypeScript attached to a machine's directory.
- **Cause:** The check was skipped for several machines, because the others may run.
- **Fix:** `attach` requires an answer from any machine's supervisor.
- **Cost:** An app can no longer attach before the first machine is ready. `connect` still waits.
- **Tests:** `test_attach_accepts_stopped_machines`.
