# A bet while a late draw waits for its cutoff has no finding

Found by a model tester. 33 of 48 such bets were missed, although the gateway still served the draw as `pending`.

**Cause.** `may_wait_for_cutoff` expects that wait only if the round was ready before the draw's height.

**Fix.** The gateway's `commit` entry now has `uncovered_heights`, the heights whose draws lack a cutoff. It is recorded under the ledger's lock, before any reader sees the block. A draw is ready from the later of its round and its cutoff. The guess `may_wait_for_cutoff`, which kept such a draw for 60 s more, is deleted.

The entry states the ledger's whole state and not its change, so a crash between two entries leaves no draw pending for ever.

**Cost.** One more optional field in `trace.jsonl`, and an entry for each block with a cutoff. A trace of 0.5.0 lacks the field, so its draws count as ready with their rounds.

**Test.** `test_bet_while_a_late_draw_waits_for_its_cutoff`; `draw_is_pending_until_it_has_both_its_round_and_its_cutoff`, which replaces the test of the guess.
