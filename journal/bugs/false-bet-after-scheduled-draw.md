# A refused ticket of a lottery got `bet_after_draw`

- **Found by:** the model tester `arcades`.
- **Symptom:** A bet was first sent 2 s before the round of a scheduled draw was due, and refused once. Its retry followed the due time, and was reported.
- **Cause:** A refused attempt explained a retry only if it preceded the draw's commit, although a scheduled draw closes the bets when its round is due.
- **Fix:** An attempt before that time explains the retry, on any gateway.
- **Cost:** None.
- **Test:** `test_false_bet_after_scheduled_draw`.
