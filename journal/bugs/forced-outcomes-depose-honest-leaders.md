# Forced outcomes counted toward no limit

- **Found by:** the model tester `limits`.
- **How it showed:** 150 large `force-draw` calls deposed 11 to 16 honest leaders of 100.
- **Cause:** The window, the block limit and the deadline counted only payloads, of which a validator gets one shard. It gets all of a header.
- **Fix:** `BatchHeader::compute_weighted_size` counts forced outcomes `data_shards` times, in all three. The block limit applies to proposals and votes, and not to stored blocks.
- **Cost:** A stricter voting rule. No leader is deposed now, but every validator still stores every outcome: 921 MiB in that case, during which a bet waited 7 s on a busy machine.
- **Tests:** `test_forced_outcomes_depose_honest_leaders`.
