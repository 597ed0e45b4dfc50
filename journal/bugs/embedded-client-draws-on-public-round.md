# A new embedded client admitted a draw on a public round

- **Found by:** the model tester `connectors`.
- **Symptom:** On demand, it saved a draw on round 1 with rounds 1 to 3 published, and `advance_round` closed nothing.
- **Cause:** Its gate knew only genesis until the client had caught up.
- **Fix:** `submit_request` waits for the commit of the fence. Until then, on demand, the synchronous calls that need the current round fail with `NotActive`.
- **Cost:** Callers of those wait for `ProducerPhase::Active`. An early `get_taken_round` is still too low, but the draw is refused.
- **Tests:** `embedded_client_draws_on_public_round`.
