# A lagging gateway invented and missed `bet_after_draw`

- **Found by:** the model tester `apps`.
- **Symptom:** With three gateways and no fault, 6 of 7 bets through gateway 2 got the finding although gateway 0 had served their draw as ready. 8 of 8 that followed the receipt of a pending draw got none.
- **Cause:** A gateway judged a bet by its own log at the bet's arrival, and an idle gateway from index 2 on learns of commits late.
- **Fix:** Each of several gateways keeps the times of its latest commits. A probe has the heights of the draw and of its round, and a gateway that had the round at the bet's arrival acquits the bet. Each saved bet is also compared with the draws that its gateway saw only afterwards, and is late if another gateway had committed the draw by its arrival.
- **Cost:** With several gateways, one event for each block, and each bet stays in memory until its block is observed.
- **Tests:** `test_false_bet_after_draw_on_lagging_gateway` and `test_late_bet_passes_on_lagging_gateway` in `tests/regressions`; `crates/findings/tests/rules/gateways.rs`.
- **On several machines** that comparison was at first omitted, since a skew would make a bet in flight late. It now uses the bet's earliest arrival within the measured offsets.
  A bet can follow a receipt within that error, so a gateway also tells the other machines' gateways of a draw's commit before it sends the receipt. They record it on their own clocks.
  This costs a draw one round trip, and 1 s once if a gateway is silent. A bet within the error of a draw that the app has only read, or that the embedded client wrote, still counts as in flight.
  The test is `test_late_bet_passes_on_lagging_remote_gateway`.
