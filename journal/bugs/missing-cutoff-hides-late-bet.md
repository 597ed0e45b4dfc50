# With several gateways, a bet on a draw that awaited its cutoff passed

- **Found by:** a random check of the model tester `wagers`, after the fix of [beacon-lag-hides-late-bet](beacon-lag-hides-late-bet.md).
- **Symptom:** With `app-suite`, periodic rounds and three gateways, 3 to 5 of about 50 late bets passed. Each was first sent while its draw was pending although the round was published, and was saved once the draw was ready.
- **Cause:** A draw also waits for the header that states its cutoff. `find_ready_height` ignored that header, so another gateway took the draw as ready too early.
- **Fix:** The ledger of a node's `ChainIndex` keeps the height at which each batch got its cutoff, and computes the ready height itself.
  That alone would report a bet that follows a read of the round on another gateway's `/drand`, which the early height had covered. A probe therefore also compares the time of that read.
- **Cost:** With periodic rounds, 16 bytes per batch with draws in each node's page file, and about one byte of memory. No stored format changes.
- **Tests:** `test_missing_cutoff_hides_late_bet`, `bet_is_not_late_if_another_gateway_had_served_the_round`, `ready_height_is_the_first_height_with_a_value`.
