# A lagging gateway invented and missed `bet_after_draw`

- **Found by:** the model tester `apps`.
- **Symptom:** With three gateways and no fault, 6 of 7 bets through gateway 2 got the finding although gateway 0 had served their draw as ready. 8 of 8 that followed the receipt of a pending draw got none.
- **Cause:** A gateway judged a bet by its own log at the bet's arrival, and an idle gateway from index 2 on learns of commits late.
- **Fix:** Each of several gateways keeps the times of its latest commits. A probe has the heights of the draw and of its round, and a gateway that had the round at the bet's arrival acquits the bet. Each saved bet is also compared with the draws that its gateway saw only afterwards, and is late if another gateway had committed the draw by its arrival. That needs one clock, so gateways on several machines omit it: a skew would make a bet in flight late.
- **Cost:** With several gateways, one event for each block, and each bet stays in memory until its block is observed.
- **Tests:** `test_false_bet_after_draw_on_lagging_gateway` and `test_late_bet_passes_on_lagging_gateway` in `tests/regressions`; `crates/findings/tests/rules/gateways.rs`.
- **Open:** `test_late_bet_passes_on_lagging_remote_gateway` shows the missed bet on several machines. A bet 50 ms after the commit under equal clocks, and one 50 ms before it under a skew of 0.1 s, leave the same times and the same log.
