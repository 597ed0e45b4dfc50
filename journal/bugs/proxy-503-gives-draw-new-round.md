# A proxy's 503 counted as proof that a write was not admitted

- **Found by:** a model tester.
- **Symptom:** Behind nginx with a maintenance page, a draw that a leader had seen was repeated on a later round. Rust's `Batcher` reported such a request as not saved.
- **Cause:** The SDKs tested only the status.
- **Fix:** A 503 without a problem body becomes a 502 where the response is read, so each later rule treats it as an unknown outcome.
- **Cost:** A draw that such a proxy never forwarded can be saved as `late`.
- **Tests:** The conformance case "a draw keeps its round after a proxy's 503, and only then allows late", and `a_batcher_stops_at_an_unresolved_request_and_returns_all_its_records`. Earlier cases that used a bare 503 for the gateway's own now have its body.
