# A draw that `retain` removed while it was pending stayed pending

**Found by** a model tester.

**Symptom.** After a wipe of the gateway, nothing requested the draw's round. If the draw also lacked its cutoff after a leaked round, it blocked every later draw for good.

**Cause.** The gateway took the rounds of draws only from its log, and not from the kept draws.

**Fix.** It requests the rounds of the kept draws at its start, and gives them to the vote on the cutoff. Keeping such a block was the other option, but an outage of the operators would then stop the removal.

**Cost.** None.

**Tests.** `test_removed_draw_gets_its_round_after_a_wipe_without_a_read`, `test_removed_draw_without_a_cutoff_blocks_no_later_draw`.
