# Open for lookups: a validator shows the records of a wrongly encoded batch

- **Found by** reading.
- **Symptom.** A writer signs a header whose shards are no codeword, and a gateway serves that batch's payload or an excerpt. A validator then shows its records, where readers of the shards show placeholders.
- **Cause.** A validator checked a gateway's copy against `records_root` only, and an excerpt allows no other check.
- **Fix for copies.** A validator encodes each whole copy again. So its streams and large pages agree with the shards. One draw, or a page of up to 64 records that is at most half of its batch, still comes from an excerpt.
- **Cost.** A stream of `game` on 100 validators takes its validator 2.3 to 2.8 µs of CPU time per record instead of 1.4 to 2.0, in ten measurements each on a busy machine. That is 0.02 cores per follower at 20,000 records/s. Its memory did not change.
- **Scope.** It takes a replaced gateway with a writer's key, which the guarantees exclude. The records that it shows are signed and have valid proofs.
- **Options, by analysis.** Giving up excerpts closes the rest, and [was measured](../validator-reads.md#what-is-given-up) at 0.57 cores and 130 MiB for one app's readers.
  A sample of shards misses a single wrong one. A leader that takes only payloads never proposes such a batch, but a hostile leader does, and an excerpt also hides a malformed record elsewhere in the batch.
  Taking excerpts only of batches that the validator has once checked costs as much, since lookups spread over all validators and the whole log.
  A second gateway's confirmation does not help a network with one.
- **Why every fix costs CPU time.** Two batches can differ in one shard of 100 and in nothing else but `shards_root`. One is valid, and the other reads as placeholders. That root is a hash, so a validator tells them apart only by
  hashing a full encoding, or by the word of others who have. For 1,000 records of 400 bytes on 100 validators, the best of 300 runs on one quiet core without AVX-512 takes, three times each:

  | Check | Time |
  |---|---|
  | An excerpt of one record | 2.7 to 2.8 µs |
  | A copy, against `records_root` | 1.03 to 1.06 ms |
  | A copy, encoded again | 1.30 to 1.33 ms |

  So the fix adds 27% to the check of a page, and makes that of a lookup 480 times as dear. The word of `f + 1` validators costs 34 such checks for each batch that is read.
  Asking another gateway than the writer costs nothing, but fails with one gateway, and if the replaced one serves a batch of a spare writer's key.
  Fingerprints in the header, against which each voter checks its shard, would keep such a batch out of the chain. They need a new format, and a further pass over each shard before each vote.
- **Tests.** `copy_of_a_wrongly_encoded_batch_is_refused`; `excerpt_of_a_wrongly_encoded_batch_is_refused` is expected to fail. They call the two checks that a validator applies.
