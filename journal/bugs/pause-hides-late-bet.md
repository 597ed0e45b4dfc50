# A late bet passes if its arrival cannot be dated

- **Found by:** the model that fixed [pipelined bets](pipelined-request-hides-arrival-of-bet.md), and the model tester `casinos`.
- **Symptom:** A gateway is paused, another saves a draw, and a late bet waits on a connection that is older than the draw. It passes with nothing unchecked if a pipelined request follows it, or if the connection gets 32 KiB meanwhile.
  Without a pause, so does a bet behind 32 KiB of waiting requests that precede the draw, until 500 ms after the connection last read that much without emptying its socket.
- **Cause:** The kernel keeps only the time of a connection's last byte, and flow control holds bytes in the client. The gateway then has the same bytes and times for a timely bet and a late one.
- **Attempts:** The handshake now bounds a first request, and the kernel's time dates a single bet of under 32 KiB; that was 8 KiB. Counting the rest as unchecked was rejected: the correct app of
  `test_pipelined_request_hides_arrival_of_bet` would be inconclusive, which fails a pipeline too. Receive timestamps were not tried: the kernel merges queued segments, and they do not cover flow control.
- **Tests:** `test_pause_hides_late_bet` in `tests/regressions`, which is expected to fail on an older connection.

**Closed** by [the trace's checker](../trace-checker.md). Suspected. Tests: `bet_that_waits_in_a_paused_gateway_until_the_draw_is_ready_is_suspected_without_its_arrival`, `test_pause_hides_late_bet`.
