# `force_draw` and `advance_round` waited for a paused gateway

- **Found by:** the model tester `tclients`.
- **Symptom:** While gateway 0 had SIGSTOP, both calls waited 60 s and got 504, although gateway 1 ran.
- **Cause:** The supervisor sent them to the first ready gateway, and a stopped process keeps its last report.
- **Rejected:** A repeat through the next gateway after a timeout. These requests have no idempotency key, so the first gateway could save a second one when it continues.
- **Fix:** With several running gateways, the supervisor takes the first that answers `/readyz` within 1 s.
- **Cost:** One more request per call with several gateways, and 1 s per stopped one. `advance_round` also waits its 5 s for that gateway's height.
- **Limit:** If the second gateway has already forwarded writes to the stopped holder of the write lease, it forwards this request too. The takeover then ends it with a true 504, after 0.7 s in one run.
- **Test:** `test_control_request_avoids_a_paused_gateway`.
