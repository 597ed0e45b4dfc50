# A bet after a ready draw got `bet_after_draw` on a paused gateway

- **Found by:** the model tester `casinos`. A regression of [the fix for pipelined bets](pipelined-request-hides-arrival-of-bet.md).
- **Symptom:** An app waited until a draw was ready, and then sent a large or pipelined bet to a gateway that had been paused while the draw was pending. Two of three hands were reported.
- **Cause:** The bet had one time, the start of the pause. That lower bound is safe for "was the draw saved", and unsafe for "was it ready".
- **Fix:** An arrival has two bounds. The upper one is the read of the last byte, or the kernel's time of the connection's last byte if that is earlier. Readiness is compared with it, and the draw's commit,
  a scheduled round and a restart with the lower one. The probe's `clock_error_ms` carries the width, so no format changes.
- **Cost:** A bet passes unless it is late at both bounds: see [what remains](pause-hides-late-bet.md).
- **Tests:** `test_false_bet_after_ready_draw_on_paused_gateway` in `tests/regressions`; `bet_is_not_late_if_its_draw_was_ready_at_its_latest_arrival`.
- **Regression:** Adding that width to an unknown clock error overflowed, as the model tester `casinos` read in the code. The sum now saturates: `unknown_clock_offset_does_not_overflow_the_error_of_an_arrival`.
