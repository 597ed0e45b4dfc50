# A pending draw of a later gateway took a minute after a resume

**Found by:** the model tester `beacon`.

**Symptom:** After `down` and `up`, a pending draw of gateway 29 took 65 s, and one of gateway 0 took 0.3 s.

**Cause:** The gateway left the entry to those with lower indexes, which had forgotten the round.

**Fix:** That of [forgotten draws](foreign-draw-pending-after-restart.md).

**Cost:** No further one.

**Tests:** `test_pending_draw_is_slow_after_resume`.
