# Readers stayed on a gateway that was cut off from the validators

- **Found by:** a model tester.
- **Symptom:** Its pages lacked new records, its draws stayed pending, and `/readyz` was 200, beside a healthy gateway.
- **Cause:** A client left a gateway only after a failed request.
- **Fix:** See [read-failover](../read-failover.md).
- **Cost:** During an outage, a client with several gateways probes the others every 5 s. After 40 s, `/readyz` is 503 and idle streams end.
- **Tests:** `test_readers_leave_a_gateway_that_is_cut_off`, and the conformance cases on a stalled gateway.
