# A healed operator went on signing future rounds

**Found by:** the model tester `beacon`.

**Symptom:** After a short drift of operator 0 had ended, a drift of operator 1 alone published a round 58 s early, and a
draw on it was not `late`.

**Cause:** A round was checked against the clock when it was queued, and not when it was signed. That held for the backlog
and for the queues of requests.

**Fix:** `deliver_round`, through which all queues lead, checks that the round is due or leaked.

**Cost:** None.

**Tests:** `test_healed_operator_signs_future_rounds` and
`a_healed_operator_signs_no_round_that_it_queued_while_its_clock_was_ahead`.
