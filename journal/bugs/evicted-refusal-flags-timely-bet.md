# Timely bets got `bet_after_draw` after many refusals

- **Found by:** the model tester `wagers`.
- **Symptom:** 40 writes of 1,000 bets each were refused before a draw and saved after it. They were reported as late, with nothing unchecked.
- **Cause:** The table of deferrals evicted its oldest entries beyond 32,768 and kept no record of that.
- **Fix:** It keeps the bounds of the evicted attempts. A bet that one of them could explain counts as unchecked, on any gateway.
- **Cost:** Such a run is inconclusive, and for 60 s a late bet also counts as unchecked.
- **Test:** `test_evicted_refusal_flags_timely_bet`.
