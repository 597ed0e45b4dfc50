# A refused lottery draw closed its bets early

**Found by:** the model tester `apps`.

**Symptom:** A draw on `next_draw_round + 2` got 429 and was resent after 3 s. A bet 8 s before the round was due got
`bet_after_draw`.

**Cause:** Whether a draw is scheduled was computed at the arrival of the saved attempt.

**Fix:** It is computed at the first attempt that a fault has refused or held. A bet on another gateway is withdrawn by its
probe if any gateway has the draw as scheduled and not due.

**Cost:** One entry per refused draw, and the due times of up to 16,384 scheduled draws.

**Test:** `refused_draw_is_scheduled_as_of_its_first_attempt` in `crates/findings/tests/rules`.
