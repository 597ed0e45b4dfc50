# A gateway's outage hides an abandoned write

- **Found by:** the model tester `dealers`. 0.3.0 is inconclusive too.
- **How it showed:** An app retried a lost write throughout a gateway outage of 15 s, gave up at the first 503, and exited 20 s later. The write counted as unchecked instead of `abandoned_write`.
- **Cause:** A write is abandoned once the app has sent no attempt for three times its longest pause. Since [a refused retry is an attempt](refused-retry-is-abandoned-write.md), the outage before it counts as such a pause.
- **Why it is open:** The gateway sees no attempt during its outage, so a correct app whose backoff has grown to 15 s shows it the same requests. Subtracting the outage would fail that app, so no fix was built.
- **Test:** `test_outage_hides_abandoned_write`, expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Suspected for up to 30 s after the outage, and then proven. Tests: `outage_leaves_an_abandoned_write_suspected_while_a_backoff_may_last`, `test_outage_hides_abandoned_write`.
