# A forced outcome hid `bet_after_draw`

**Found by:** the model tester `rounds`. It was a regression of the time that `next_draw_round` leaves for a claim.

**Symptom:** With a period of 1 s, only 4 or 5 of 10 bets after a forced draw got the finding.

**Cause:** `next_draw_round` is 1.5 s further ahead while an instruction waits. The observer computed it without that, and took the draws for scheduled ones.

**Fix:** Both call `BeaconLedger::get_first_draw_round`.

**Cost:** One more read lock per draw.

**Test:** `test_forced_outcome_hides_bet_after_draw`.
