# After a clock step back, a restarted gateway did not flag a draw on a published round

**Found by:** the model tester `beacon`.

**Symptom:** Rounds were published without a quorum, all clocks stepped back 10 s, and the gateway restarted. A draw on such
a round had its chosen outcome and `late: false`.

**Cause:** The highest due round was only in the gateway's memory.

**Fix:** Each operator's reply to a reading proves its highest published round by the group signature, and operators keep
that round in `round.json`. A round above the writer's clock becomes the cutoff. Raising every reading to the published round
would have made the draws of an operator outage late. Closing the gate on it would have stopped all draws after one large
drift. The rule also flags draws while two operators drift ahead. It misses a round that the writer's clock reaches before
the reply arrives.

**Cost:** One small file write per round and operator, without an fsync. Until the clock has caught up, such a gateway's
draws are late, also those that had a timely reading but no cutoff at its restart.

**Tests:** `test_clock_step_back_with_restart_clears_late_flag`,
`a_published_round_above_the_writers_clock_raises_the_cutoff_only_with_its_signature`,
`operators_remember_their_highest_round_across_a_restart_with_an_earlier_clock` and
`a_draw_is_late_while_two_drifting_operators_have_published_its_round`.
