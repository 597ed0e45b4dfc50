# One retry ended the refusals of two gateways

- **Found by:** the model tester `retries`.
- **Symptom:** Two gateways each refused an equal bet. Both were retried under new keys after the draw, and the second got `bet_after_draw`.
- **Cause:** All gateways got the probe of the first retry at once, and each ended a refusal. The tests of the rules asked them in turn, which hid that.
- **Fix:** A gateway first answers that it could explain the bet, and the inspector lets one at a time do so.
- **Cost:** One more inquiry for such a bet.
- **Tests:** `test_one_retry_ends_two_refusals` in `tests/regressions`; `equal_refused_bets_of_two_gateways_explain_one_bet_each`.
