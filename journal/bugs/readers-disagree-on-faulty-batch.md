# Readers disagreed on a faulty writer's batch

- **Found by:** a model that read the code.
- **Symptom:** A batch with a wrong `records_root`, or a record that is not canonical, gave records on a validator that got the payload from a gateway, and placeholders elsewhere. It was shown on the decoder alone, since no stock writer seals such a batch.
- **Cause:** `decode_copy` checked only `shards_root`.
- **Fix:** It runs the checks of `decode_batch`.
- **Cost:** A validator that serves a read parses and hashes each record.
- **Tests:** `a_header_that_misstates_its_payload_reads_as_placeholders`, `a_record_that_is_not_canonical_reads_as_a_placeholder`.
- **Later:** A validator now leaves the check of the shards to the gateway, and asks no embedded client. See [validator-reads.md](../validator-reads.md#what-is-given-up).
