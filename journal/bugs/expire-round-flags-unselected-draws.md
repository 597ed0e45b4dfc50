# `expire_round` on a second gateway flagged other draws

- **Found by:** a model tester.
- **How it showed:** On demand, 31 to 43 of 150 draws that no fault had selected were `late`.
- **Cause:** The gateway closed the round in its own stream, while the holder of the write lease still admitted draws on it.
- **Fix:** It forwards the closure to the holder. The closure of an abandoned round after 3 s stays with any gateway: a holder that is this slow may be gone, and the flag is then true.
- **Cost:** One request between the gateways.
- **Test:** `test_expiry_on_another_gateway_refuses_draws_at_the_holder`.
