# After a brief clock jump, draws waited for the size of the jump

**Found by:** the model tester `stalls`.

**Symptom:** All clocks were an hour ahead for 8 s. Afterwards `next_draw_round` was an hour away.

**Cause:** The operators published the future round at once, and would sign any round below it. A fair draw must name a later
one.

**Fix:** A process follows a step forward of more than 15 s only once it has lasted for 60 s. A longer error, or one that is
present when the processes start, still causes the wait: it cannot be told from a correction, and its rounds are then public.
Admitting draws on those rounds would make them all late. Running the beacon on from the future round would break drand's
mapping from time to rounds.

**Cost:** After a true correction forward, the beacon and all of a running network's times lag for 60 s.

**Tests:** `test_draws_wait_after_clock_jump` and the tests in `wall_clock.rs`.
