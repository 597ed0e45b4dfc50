# An oversized write ended the Node.js process

- **Found by:** the model tester `connectors`.
- **Symptom:** After a caught 413 for 100 MB, an unhandled EPIPE.
- **Cause:** The upload failed after the response, on a socket without an error listener.
- **Fix:** Each socket keeps a listener, and all SDKs refuse a body over 16 MiB with 413 before sending it.
- **Cost:** None.
- **Tests:** "an oversized write is refused without a request" in `tests/conformance/cases/writes.toml`.
