# A throttled gateway passed late bets

- **Found by:** the model tester `casinos`. A regression of [the fix for pipelined bets](pipelined-request-hides-arrival-of-bet.md).
- **Symptom:** On a gateway that ran for 40 ms of each 100 ms, 40 KB of bets passed although they followed the draw's receipt by 3 s.
- **Cause:** A suspension that began during the recovery from another kept that one's start, so the lower bound of an arrival grew without limit.
- **Fix:** Each suspension expires by itself, once the thread has run for its duration, or for 500 ms. A connection's first request also cannot precede its handshake.
- **Cost:** One `TCP_INFO` call per read just after a suspension.
- **Tests:** `test_throttled_gateway_hides_late_bet` and `test_pause_hides_late_bet` in `tests/regressions`; `repeated_suspensions_do_not_extend_a_recovery`.
