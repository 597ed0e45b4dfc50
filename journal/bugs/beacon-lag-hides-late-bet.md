# With several gateways, a bet during `beacon_lag` passed

- **Found by:** the model tester `wagers`.
- **Symptom:** A bet was first sent while its draw was pending with a `beacon_height`, and was saved once the draw was ready. Only a network with one gateway reported it.
- **Cause:** The bet's probe named the height of the round's entry as the one at which the draw became ready, so the other gateway withdrew the finding.
- **Fix:** `find_ready_height` adds `beacon_lag`.
- **Cost:** None.
- **Test:** `test_beacon_lag_hides_late_bet`.
