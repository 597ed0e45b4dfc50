# A timely bet got `bet_after_draw` if a paused gateway read its retry first

- **Found by:** a script of the model tester `arcades`, which failed in two of three later runs.
- **Symptom:** SDK calls sent bets to a paused gateway, and another gateway saved their draws. The attempts timed out and were retried during the pause. One or two of twelve bets were reported.
- **Cause:** The gateway reads its sockets in any order, and only the attempt that it admitted first dated the bet.
- **Fix:** Another attempt with the key that has waited in its socket stores its arrival like [a pipelined write](crash-flags-pipelined-bet.md), and the bet's probe finds it.
- **Cost:** One stored event per such attempt.
- **Test:** `test_false_bet_after_draw_on_retry_to_paused_gateway`.
