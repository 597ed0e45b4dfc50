# Open: a validator shows the records of a wrongly encoded batch

- **Found by** reading.
- **Symptom.** A writer signs a header whose shards are no codeword, and a gateway serves that batch's payload or an excerpt. A validator then shows its records, where readers of the shards show placeholders.
- **Cause.** A validator checks a gateway's copy against `records_root` only.
- **Scope.** It takes a replaced gateway with a writer's key, which the guarantees exclude. The records that it shows are signed and have valid proofs.
- **Options, by analysis.** Encoding each copy again closes it, but rules out excerpts, and [was measured](../validator-reads.md#what-is-given-up) at 0.57 cores and 130 MiB for one app's readers.
  A sample of shards misses a single wrong one. A leader that takes only payloads never proposes such a batch, but a hostile leader does, and an excerpt also hides a malformed record elsewhere in the batch.
  A second gateway's confirmation does not help a network with one.
- **Tests.** `copy_of_a_wrongly_encoded_batch_is_refused` and `excerpt_of_a_wrongly_encoded_batch_is_refused` are expected to fail. They call the two checks that a validator applies.
