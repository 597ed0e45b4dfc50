# A resume passed the former URL of an adopted gateway

- **Found by** a model tester.
- **Symptom.** After `adopt-gateway` and `down`, `run --machines` set `WILDGATE_URL` to a machine that refused connections.
- **Cause.** The rendezvous built its descriptor from the placement, which has no adoptions.
- **Fix.** It takes the gateways' URLs from the state of the ready network.
- **Cost.** None.
- **Test.** `test_resume_passes_former_gateway_url`.
