# A bet while a late draw waits for its cutoff has no finding

Found by a model tester. 33 of 48 such bets were missed, although the gateway still served the draw as `pending`.

**Cause.** `may_wait_for_cutoff` expects that wait only if the round was ready before the draw's height.

**Open.** No fix has been tried. The trace should record when a draw becomes ready, and not only its round.

**Test.** `test_bet_while_a_late_draw_waits_for_its_cutoff`, an expected failure.
