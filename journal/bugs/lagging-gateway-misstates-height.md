# Under `lag_reads`, a client read backward after two failovers

- **Found by:** a model tester.
- **Symptom:** `read_records` was empty after the client's stream had yielded a record from the other gateway.
- **Cause:** The first stream's `Wildgate-Height` covered the hidden records, so the client returned to that gateway without a request for its height. Replaced pages had no progress headers at all.
- **Fix:** Each successful read under the fault has the progress headers, with a height of at most the horizon's.
- **Cost:** None.
- **Tests:** `test_lagging_gateway_states_the_height_that_it_shows`.
