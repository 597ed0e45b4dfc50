# Every node kept the draws of an operator outage in memory

**Found by:** reasoning in [the note on the late flag](../late-flag.md).

**Symptom:** While two operators were down, each validator and gateway grew by an estimated 6 MB an hour.

**Cause:** The batches without a cutoff were in a queue in memory.

**Fix:** They are in a paged map on the node's page file, like the ledger's history.

**Cost:** About 72 bytes of the page file per such batch and ledger, until the node restarts. About 1 byte stays in memory.

**Tests:** `stores_the_batches_that_wait_for_a_cutoff`.
