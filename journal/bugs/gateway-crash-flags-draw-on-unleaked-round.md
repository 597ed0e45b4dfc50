# After a gateway's crash, a draw on a round that was never early was late

**Found by:** the model tester `rounds`. It was a regression of [the early rounds](round-of-ended-drift-is-not-late.md).

**Symptom:** A round that is due in a day had leaked. A gateway stopped between a timely draw's reading and its cutoff. Its successor
flagged the draw, so a leader that held the first header chose the flag.

**Cause:** A process knew only the rounds of its own batches, and took any other to name every round. A drift's rounds also flagged
draws that were saved before the drift.

**Fix:** If an early round could raise such a batch's cutoff, the writer states none until its gateway has read the batch's rounds from
the payload. An operator exempts the heights whose readings it had before it computed the round, which
[precedes the release](../late-flag.md#early-rounds).

**Rejected:** The raised cutoff as part of the stored reading. It follows the operators' replies, so it would need a second exchange.

**Cost:** Such draws wait up to 1 s more per 256 blocks. An embedded client keeps no payloads, so it waits for a gateway's takeover,
after 20 rounds. Batches never wait.

**Tests:** `test_gateway_crash_flags_draw_on_unleaked_round`, `another_process_flags_only_the_batches_that_name_an_early_round` and
`an_early_round_exempts_only_the_draws_whose_readings_preceded_its_computation`.
