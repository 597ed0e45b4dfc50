# Shard fetches failed on a slow link

- **Found by:** the model tester `machines`.
- **How it showed:** At 20 Mbit/s, `audit` reported "only 0 of the 4 required shards" with all validators healthy.
- **Cause:** The fetch assumed 10 MB/s, then asked every validator, and failed when no response was complete within 10 s.
- **Fix:** The transport reports whether a peer's message is arriving. That counts as progress for shards, for requests to gateways and for the audit's blocks. While responses arrive, further validators are asked only slowly, also for blocks.
- **Cost:** A validator that sends its response slowly delays the error of a fetch that cannot succeed, and the repeats of a request for blocks.
- **Tests:** `test_shard_fetch_fails_on_slow_link`, `arriving_responses_are_awaited_without_asking_every_validator`, `only_repeats_during_a_transfer_are_limited`.
