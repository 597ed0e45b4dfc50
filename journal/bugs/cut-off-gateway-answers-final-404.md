# A gateway that was cut off answered a final 404 for a saved draw

- **Found by:** a model tester.
- **Symptom:** `wait_for_draw`, `get_draw` and `get_proof` got 404 for a whole partition, although the client reached a current gateway.
- **Cause:** Only a success had `Wildgate-Stalled`, and the SDKs raised an error before they looked at the headers.
- **Fix:** A 404 and a 410 have the progress headers, and the SDKs check those of [each response](../read-failover.md#the-check-moves-to-each-response) before its status.
- **Cost:** Such an error from a stalled gateway can wait for a probe of 1 s per other gateway.
- **Tests:** `tests/conformance/cases/progress.toml`, `test_404_states_the_progress_also_to_another_origin`, `test_404_of_a_lagging_gateway_states_the_height_that_it_shows`.
