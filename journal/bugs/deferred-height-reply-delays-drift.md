# An embedded client's deferred reply delays a drift, or makes its first draw `late` (open)

- **Found by:** the model tester `embedders`. Both are regressions of [deferring that reply](stale-reading-exempts-known-draw.md).
- **Symptoms:** After a pause of the operators, a drift of 3 s published no early round while an idle client was connected.
  A client's first draw, in flight during such a pause, was `late` under a later drift if its cutoff was delayed.
- **Causes:** The operators wait up to 5 s for each connected client's reply. Their request after a pause replaces the one that the draw's commit would have answered.
- **Open:** The deferral stays, because it prevents a draw on a known value, and neither regression allows one.
  Deferring only the first reply on each connection would help a client that has written, and was not tried.
- **Test:** None.

**Closed** by [cutoffs from operators](../cutoffs-from-operators.md). Operators request no heights and wait for no writer. Test: `test_drift_waits_for_idle_gateway`.
