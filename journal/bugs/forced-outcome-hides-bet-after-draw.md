# A forced outcome hid `bet_after_draw`

**Found by:** the model tester `rounds`. It was a regression of the time that `next_draw_round` leaves for a claim.

**Symptom:** With a period of 1 s, only 4 or 5 of 10 bets after a forced draw got the finding.

**Cause:** `next_draw_round` was 1.5 s further ahead while an instruction waited. The observer computed it without that, and took the draws for scheduled ones.

**Failed attempt:** The observer added the 1.5 s if an instruction waited when it inspected the draw. The model tester `tables` showed that this is
not the state in which the app chose the round. Another gateway inspects a draw after its instruction is used, and found 6 of 12 late bets. An instruction
between a lottery's choice and its draw gave 7 of 12 correct tickets a finding.

**Fix:** The 1.5 s depend only on `allow_forced_draws`, so the status and every observer compute the same round from the time alone.

**Cost:** In a periodic network with that option, unforced draws wait 1.5 s longer too.

**Tests:** `test_forced_outcome_hides_bet_after_draw`, `test_forced_outcome_hides_bet_on_other_gateway` and `test_next_draw_round_leaves_time_for_claim`.
