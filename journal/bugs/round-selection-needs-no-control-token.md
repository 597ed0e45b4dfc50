# A client without the control token made the operators leak or withhold any round

**Found by:** the model tester `access`.

**Symptom:** While any `leak_round` or `withhold_round` fault was in force, `POST /v1/selected-rounds` to the operators
published the round that was due in 24 hours.

**Cause:** The route had only the port's general check, which asks for the write token or for none.

**Fix:** The route requires the control token, and gateways send it. All other routes of all nodes were read for the same
mistake: those that change state are the write route, or require the control token already.

**Cost:** None.

**Tests:** `test_round_selection_needs_no_control_token`, and `only_the_control_token_selects_rounds_at_an_operator`, which
also covers a network with a write token.
