# A bet within a timer tick of its draw can pass

- **Found by:** CI, in which `test_failover_leaves_refusal_for_late_bet` failed once on a starved host.
- **Symptom:** With two gateways, 2 of 100 bets that were sent right after their draw's receipt to a gateway that was paused for 20 ms more passed, with nothing unchecked. None of 100 that were sent 20 ms later did.
- **Cause:** A request that waits in its socket for over 10 ms is [dated by `tcpi_last_data_recv`](false-bet-after-draw-on-paused-gateway.md), which counts timer ticks. The bet then seems to precede the commit.
  That is within the documented 10 ms, so the tests that sent such a bet required more than is promised.
- **Rejected:** Counting a bet in the commit's tick as late or as unchecked. A correct app's bet in flight has the same times. Receive timestamps are exact, but [fail in sandboxes and with a shifted clock](../sandboxes.md).
- **Fix of the tests:** With several gateways, a late bet follows the receipt by `MAX_ARRIVAL_ERROR_S`. So that this delay hides nothing, `test_late_bet_passes_on_lagging_gateway` pauses its gateway during the draw,
  and `test_late_bet_passes_on_lagging_remote_gateway` requires the report of the commit in that gateway's event log.
- **Test:** `test_timer_tick_hides_late_bet`, which is expected to fail in some runs.

**Closed** by [the trace's checker](../trace-checker.md). Suspected, and proven with `Wildgate-Call` or `delay_receipt`. Tests: `arrival_that_straddles_the_draw_is_suspected_unless_a_header_dates_it`, `delayed_receipt_separates_a_timely_bet_from_one_that_follows_the_receipt`.
