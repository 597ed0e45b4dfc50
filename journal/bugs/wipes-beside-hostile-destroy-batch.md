# Accepted wipes beside hostile validators could destroy a batch

- **Found by** reading, as a known limit.
- **Symptom.** In the simulator, with `equivocate` and a colluder that lags, a committed batch had durable shards on 5 of 10 validators, with a quorum of 7. No loss was seen on real processes.
- **Cause.** The limit of `f` wipes assumes that a quorum holds each batch. Colluders voted for a block with batches whether or not their replicas had stored it.
- **Fix.** Outside the replica, behaviors vote only for blocks without batches; all their conflicting blocks are such. A quorum then holds each batch, and `quorum - f` is at least `data_shards`. The first plan, to accept larger wipes only while a gateway has a copy, was dropped: a gateway stores no batch that is certified and not yet committed.
- **Cost.** Colluders' votes for a regular block wait for their fsync. While they withhold shards, a batch can be unavailable until `heal`.
- **Tests.** `quorum_holds_the_shards_of_each_batch_that_hostile_validators_certify`.
