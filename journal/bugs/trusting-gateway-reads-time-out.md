# Reads from the trusting gateway timed out while its validator lagged

- **Found by:** a model tester. It was never released.
- **Symptom:** With the trusted validator in a partition, an SDK's reads timed out, where 0.5.0 returned the old page. With `lie_to_clients`, a read after a false receipt took 1 s.
- **Cause:** The gateway forwarded the validator's `Wildgate-Start-Height`, so the SDK discarded the reads that this mode exists to show.
- **Fix:** It omits that header.
- **Cost:** None. The mode promises no order of reads.
- **Tests:** `test_client_gets_the_old_reads_of_a_trusted_validator`.
