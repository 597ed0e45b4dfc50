# Many unread draws left timely bets unchecked

- **Found by:** the model tester `croupiers`. No release has it.
- **Symptom:** Of 64,000 bets that were held over 20 draws, 39,424 were unchecked. Their receipts took 8.5 s, and the gateway 349 MiB.
  One bet was also unchecked if it reached a paused gateway in the middle of 24 hands.
- **Cause:** The gateway [reported a bet once per draw](second-draw-hides-late-bet.md), which overflowed the queues, and to limit that merged all but 16 draws.
- **Fix:** It reports each list of draws once, and each bet once. The inspector probes the next draw of the list when the previous one acquits the bet.
- **Cost:** Up to 4,096 lists per gateway in the inspector. To bound their size, a list still merges the middle ones of over 256 draws, and a bet that arrived among those counts as unchecked.
  The probes of one list [can outlast the final query](serial-probes-leave-bets-unchecked.md).
- **Tests:** `bet_is_compared_with_each_draw_that_has_become_ready`, and `timely_bet_among_over_256_unseen_draws_is_checked`, which is expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone. Tests: `bet_among_thousands_of_draws_is_judged_exactly`.
