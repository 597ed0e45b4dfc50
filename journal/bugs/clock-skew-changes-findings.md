# Differing clocks of machines gave false findings and hid true ones

**Found by:** the model tester `apps`.

**Symptom:** With a gateway 0.4 s ahead, a bet that it had refused before the draw got `bet_after_draw`. With one 5 s behind,
an uninterrupted wait got `redraw`. With one 0.45 s behind, a failed test showed neither its request nor its finding. A
validator 20 s ahead hid an `unverified_read` for 20 s.

**Cause:** Times of different wall clocks were compared directly. So were the start of a read probe, the retention of reads,
the reads of `latest` from two operators, and a request with the span of its fault.

**Fix:** Each inquiry and each activity page bounds the offset of the node's machine by its round trip. `ClockOffset`
intersects those bounds, and starts again after a step. Times are converted where two clocks meet, and findings and selected
requests have the coordinator's time. A bet probe gets the upper bound, so the estimate's error does not make a refused bet
late. Converting whole answers was rejected: each new estimate would shift comparisons within one node.

**Cost:** A refusal by a gateway on another machine up to about two round trips after the draw's commit still explains its
bet. Whether a round is due remains a reading of the gateway's clock.

**Test:** `clock_skew.rs` in `crates/findings/tests/rules`; `test_clock_skew_hides_test_diagnostics` and
`test_clock_skew_hides_unverified_read` in `tests/regressions`.
