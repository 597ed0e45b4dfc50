# A timely bet without a key ended the refusal of an equal one

- **Found by:** the model tester `dealers`. [The fix for held bets](saved-held-bet-hides-late-bet.md) exposed it for holds.
- **How it showed:** Two equal bets without an idempotency key preceded a draw. One gateway refused the first, and another, paused or holding it, saved the second after the draw. The first one's retry got `bet_after_draw`.
- **Cause:** A probe ends the deferral of its own idempotency key at once, and that of an equal bet only if its bet is otherwise late. Without a key, the body's hash was taken for one.
- **Fix:** A probe states whether its request has a key.
- **Cost:** The retry of such a bet on another gateway takes one more inquiry.
- **Test:** `timely_bet_without_a_key_ends_no_refusal_of_an_equal_one`.
