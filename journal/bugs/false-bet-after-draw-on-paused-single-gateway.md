# A bet in the socket of a paused, single gateway got `bet_after_draw`

- **Found by:** the model tester `casinos`.
- **Symptom:** The gateway was paused with a draw in flight, and a bet was sent during the pause. 5 to 10 of 100 such bets were reported.
- **Cause:** A single gateway ignored the wait in the socket, since it saves no draw while paused. After the resume, the commit can precede the bet's read.
- **Fix:** It counts the wait that the kernel has measured, less one tick of 10 ms, so that no bet after a receipt is dated before it. A full read with such a wait starts a backlog, which covers a bet that flow control has held.
  A heartbeat, as with several gateways, would have cost every idle network 100 wakeups a second per HTTP thread.
- **Cost:** One `TCP_INFO` call per full read.
- **Tests:** `test_false_bet_after_draw_on_paused_single_gateway` in `tests/regressions`.
