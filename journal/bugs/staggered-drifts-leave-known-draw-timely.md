# Only one operator listed an early round

**Found by:** the model tester `rounds`.

**Symptom:** Two operators started to drift at different times, or a round leaked while two stalled. With the operator that had served
the round stopped, 20 of 20 and 33 to 36 of 40 draws on it were not `late`.

**Cause:** A repeated request carried no partial, and its recipient answered with its own without computing the round.

**Fix:** Every request carries the sender's partial, and an operator answers for an early round only once it has computed and listed it.

**Cost:** Up to six more messages a second from an operator with pending rounds.

**Tests:** `test_staggered_drifts_leave_known_draw_timely`, `both_signers_report_the_early_rounds_of_drifts_with_different_start_times` and
`a_request_without_a_partial_gets_no_partial_of_an_early_round`.
