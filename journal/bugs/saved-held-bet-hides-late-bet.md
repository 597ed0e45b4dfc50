# A held bet that was already saved hid an equal late bet

- **Found by:** the model tester `wagers`.
- **Symptom:** `hold_write` held a bet for 150 ms, and it was saved before its draw. A new, equal bet after the draw passed with nothing unchecked.
- **Cause:** A write ended only the deferrals that existed at its arrival. Its own hold adds one after that, which explained an equal bet for 60 s.
- **Fix:** A held write ends the deferrals of its hold when it is saved, unless they have expired or ended already.
- **Cost:** One stored event per held write.
- **Test:** `test_saved_held_bet_hides_equal_late_bet`.
