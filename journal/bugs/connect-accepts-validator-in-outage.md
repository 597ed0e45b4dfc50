# In a long outage, `connect` took a validator for the gateway

- **Found by:** a model tester.
- **Symptom:** After 40 s without a commit, a wrong `gateway_url` gave no error.
- **Cause:** The check of the address ended at the new 503 of `/readyz`, before its request for `/v1/evidence`.
- **Fix:** All four SDKs continue after that 503.
- **Cost:** One more request to a gateway that is not ready.
- **Tests:** `test_connect_tells_a_validator_from_a_gateway_in_a_long_outage`, for Python and TypeScript.
