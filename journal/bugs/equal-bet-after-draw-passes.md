# A late bet passed if it equalled an earlier one

- **Found by:** the model tester `verdicts`.
- **Symptom:** Under `app-suite`, a repeated stake after the draw gave `passed`.
- **Cause:** A refusal explained every equal bet for 60 s, even after the refused one was saved.
- **Fix:** A refusal explains one saved bet. Refusals under one idempotency key count once. Without a key or with new ones, each counts, because several players' equal bets send the same requests.
- **Cost:** One hash for each bet.
- **Tests:** `test_equal_bet_after_draw_passes` in `tests/regressions`; `refused_bet_explains_only_as_many_equal_bets_as_were_refused`.
- **Later:** It gave [a false finding](equal-bet-consumes-refusal.md), so a retry before the draw now ends the refusal only if it has the same idempotency key.
