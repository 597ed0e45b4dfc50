# Reads did not fail over to a gateway with a full disk

- **Found by:** a model tester.
- **Symptom:** They timed out, although that gateway answered reads.
- **Cause:** The SDKs took its height from `/readyz`, which is 503 while writes are refused.
- **Fix:** After that 503 they read `/v1/status`.
- **Cost:** One more request.
- **Tests:** The conformance case "a read fails over to a gateway that refuses writes".
