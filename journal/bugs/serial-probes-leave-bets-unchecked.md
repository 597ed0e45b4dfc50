# Serial probes leave bets unchecked (open)

- **Found by:** the model tester `cashiers`.
- **Symptom:** 6,400 timely bets reached a gateway that was paused for 250 draws on their key. The final list took 8 s, and had an unchecked request.
- **Cause:** The inspector [probes one draw of a bet's list per inquiry](unseen-draws-leave-timely-bets-unchecked.md), so the final query can time out before the last one.
  A bet counts as timely until a gateway answers its next probe, so in the rule test a late bet passes.
- **Open:** It was found after the code freeze, and no fix was attempted.
- **Test:** `bet_after_many_unseen_draws_is_judged_within_few_inquiries`, which is expected to fail.
