# Open: a stopped gateway's claim blocks its instruction

**Found by:** a model developer, by reading. The test shows it on real processes.

**Symptom:** A gateway stops between its claim and its draw. Draws on that key through other gateways are ordinary until it
restarts or `force_draw` is repeated.

**Cause:** Only the first claim may use an instruction, so that it [forces no two
draws](instruction-forces-two-consecutive-draws.md).

**Why it is open:** A leader may hold the claimant's forced draw for any time, so a timeout could force two draws. Voters would
have to refuse an expired use, which needs a new chain format.

**Tests:** `test_claim_of_stopped_gateway_blocks_instruction`, which is expected to fail.
