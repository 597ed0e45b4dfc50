# With several gateways, a bet on a draw that awaits its cutoff can pass (open)

- **Found by:** a random check of the model tester `wagers`, after the fix of [beacon-lag-hides-late-bet](beacon-lag-hides-late-bet.md).
- **Symptom:** With `app-suite`, periodic rounds and three gateways, 3 to 5 of about 50 late bets passed. Each was first sent while its draw was pending although the round was published, and was saved once the draw was ready.
- **Cause:** A draw also waits for the header that states its cutoff. `find_ready_height` ignores that header, so another gateway takes the draw as ready too early.
- **Open:** No fix was tried. The ledger merges equal cutoffs and keeps no height of their headers, so a fix needs a new index of those heights.
- **Test:** `test_missing_cutoff_hides_late_bet`, which is expected to fail with two gateways.
