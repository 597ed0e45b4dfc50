# A refused bet that failed over got `bet_after_draw`

- **Found by:** the model tester `verdicts`.
- **Symptom:** Gateway 0 refused a bet before the draw, and gateway 1 reported its retry.
- **Cause:** Gateways learn of all draws, but only of their own refusals.
- **Fix:** The supervisor asks the other gateways about each late bet.
- **Cost:** The comparison uses the clocks of both gateways' machines.
- **Tests:** `test_false_bet_after_draw_on_second_gateway` in `tests/regressions`; `refused_bet_explains_only_as_many_equal_bets_as_were_refused`.
