# Sealed batches were not limited by their size

**Found by** the model tester `limits`.

**Symptom.** With `data_shards = 10`, an overloaded gateway took 1.6 GiB instead of 1.1.

**Cause.** Six batches were sealed ahead whatever their size, each with shards of up to ten times its payload.

**Fix.** No further batch is sealed once the unsent ones may take 128 MiB with their shards.

**Cost.** Fewer large requests are sealed in parallel: two of 16 MiB with the default shards. The effect on throughput
was not measured.

**Tests.** `test_gateway_memory_ignores_shard_expansion` in `tests/regressions`;
`fewer_batches_are_sealed_ahead_the_larger_their_shards_are`.
