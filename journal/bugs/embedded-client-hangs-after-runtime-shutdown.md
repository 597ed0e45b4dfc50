# The embedded client hung after its runtime had ended

- **Found by:** the model tester `connectors`.
- **Symptom:** `submit_request` never returned.
- **Cause:** Nothing closed the queue when the client's task was dropped.
- **Fix:** Dropping the driver closes the queue with `Stopped`, also after a panic.
- **Cost:** None.
- **Tests:** `embedded_client_hangs_after_runtime_shutdown`.
