# A held write was compared with the stale log of a wiped gateway

- **Found by:** the model tester `dealers`.
- **How it showed:** After `gateway_crash` with a wiped disk, `hold_write` held the next hand's bet and draw while the gateway caught up. They got `bet_after_draw` and `redraw` for draws that had long been ready.
- **Cause:** A write is compared with the draws at its arrival, when the log still showed them as pending. Only a refused write was exempt.
- **Fix:** An attempt records whether the log was stale. If so, only the draws that are still pending when it is saved count.
- **Cost:** Such a bet passes if its draw becomes ready during the hold. The gateway cannot tell when the blocks that it catches up on were committed.
- **Test:** `write_that_met_a_stale_log_is_compared_with_the_draws_that_stay_pending`.

**Closed** by [the trace's checker](../trace-checker.md). Proven. Tests: `held_bet_is_judged_as_of_its_arrival_although_its_gateway_catches_up`.
