# Serial probes leave bets unchecked

- **Found by:** the model tester `cashiers`.
- **Symptom:** 6,400 timely bets reached a gateway that was paused for 250 draws on their key. The final list took 8 s, and had an unchecked request.
- **Cause:** The inspector [probes one draw of a bet's list per inquiry](unseen-draws-leave-timely-bets-unchecked.md), so the final query can time out before the last one.
  A bet counted as timely until a gateway answered its next probe, so a late bet could pass.
- **Fix:** A bet whose probe no gateway has answered counts as unchecked, and a final list waits for it.
- **Cost:** A timely bet whose probes outlast the final query is always unchecked.
- **Open:** The probes are still serial. A binary search over the list was rejected: `deferred_bets` does not say whether a draw was ready or only scheduled at the arrival, and draws need not become ready in order, so one answer acquits the bet of no other draw.
  Probing all draws at once needs answers by report instead of by position, which changes the inquiries.
- **Tests:** `bet_is_unchecked_until_its_last_unseen_draw_is_probed`, and `bet_after_many_unseen_draws_is_judged_within_few_inquiries`, which is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone. Tests: `bet_among_thousands_of_draws_is_judged_exactly`.
