# `connect` accepted an unrelated server

- **Found by:** the model tester `clients`.
- **Symptom:** A stub that answers 200 with JSON passed as the gateway, and writes to it succeeded. A validator passed too.
- **Cause:** The probe ignored the body, and Python and TypeScript did not check receipts.
- **Fix:** The probe compares the `network_id` of `/readyz`, and refuses a server that has the validators' `/v1/evidence`. All SDKs check a receipt's fields and its `record_count`.
- **Cost:** A second probe. On several machines, `connect` now probes too, and waits up to 6 s for a silent gateway.
- **Tests:** `test_connect_accepts_unrelated_server`, `test_replaced_response_is_an_unknown_outcome`, `a_connected_network_writes_and_injects_faults`.
