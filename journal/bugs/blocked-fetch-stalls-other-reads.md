# Readers of an unfetched record blocked all other reads

**Found by** the model testers `gateway` and `history`.

**Symptom.** With the validators paused, five readers of another writer's record delayed even `/v1/genesis` by 40 s.

**Cause.** A read held its scheduler permit during a fetch, and one lock ran all fetches in turn, each with its own 10 s
timeout. The permits for proofs and the shared scans had the same defect.

**Fix.** A read first runs with access to stored batches only. If it needs a fetch, it gives up its permit and output,
and starts again in a separate queue. All readers that wait for a batch share its failure. Fetches have one lock per
height and a common limit of 32 MiB.

**Rejected.** Only releasing the permit during the fetch would let every waiting reader hold a partial page, without a
bound.

**Cost.** A page that reaches an unfetched batch renders its earlier entries twice.

**Tests.** `test_blocked_fetch_stalls_other_reads` in `tests/regressions`;
`readers_of_an_unavailable_batch_fail_together_and_delay_no_other_read`.
