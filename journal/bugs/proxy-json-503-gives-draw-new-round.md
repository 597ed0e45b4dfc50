# A proxy's 503 with a JSON `detail` counted as the gateway's

- **Found by:** a model tester.
- **Symptom:** Behind an error page in the form of FastAPI, `{"detail": ...}`, a draw that a leader had seen on round 2 was saved on round 5, without `late`.
- **Cause:** Python, TypeScript and C# took any body with a `detail` for a gateway's problem. Only Rust required all its fields.
- **Fix:** All four require `title`, `status` and `detail`.
- **Cost:** None. A proxy that answers with such a problem document must use 502 or 504 for a request that it has forwarded.
- **Tests:** The conformance case "a draw keeps its round after a proxy's 503 whose JSON has only a detail".
