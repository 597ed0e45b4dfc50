# The dashboard said that writes fail while they were saved

Found by the model tester `requests`, before a release. The status was `writes fail or wait` under `refuse_write` on one gateway of
two, and under a `hold_write` of 1 ms. It was `live` under `refuse_write` with `kind = "*"`.

**Cause.** The status ignored a fault's gateways, its delay and that pattern.

**Fix.** It names the gateways, with the same severity as a crash of one. A hold below the stall threshold of 3 s leaves the
network `live`, and the kind `*` counts as every write.

**Cost.** None.

**Tests.** `test_dashboard_reports_failure_while_writes_succeed`.
