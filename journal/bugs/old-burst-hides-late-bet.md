# An old burst on a connection passed a late bet

- **Found by:** the model tester `casinos`. A regression of [the fix for pipelined bets](pipelined-request-hides-arrival-of-bet.md).
- **Symptom:** A writer kept four small requests in flight after a burst of 48 KB. Its bet passed, 5 s after the burst and 3 s after the draw's receipt.
- **Cause:** A backlog, whose start is the lower bound of all later input, ended only when the connection had no unserved request.
- **Fix:** It ends when a read empties the socket. If the socket has given 32 KiB since it was last empty, its receive window may have been closed, and the backlog lasts 500 ms longer, in which the client sends what it has held.
  Ending it at once would give the tail of a large, timely bet the time of the resume.
- **Cost:** One `FIONREAD` call per full read in a backlog.
- **Tests:** `test_old_burst_hides_late_bet` in `tests/regressions`; `backlog_outlasts_an_empty_socket_only_after_a_closed_receive_window`.

**Open again** since [the trace's checker](../trace-checker.md), as [a review](../weakened-tests.md) found. Release 0.4.0 proved this bet, and it is now only suspected, which passes a run. The test is expected to fail.

- **Cause:** A full buffer starts a gap of `unread_bytes`, and any such gap in the 30 s before a bet may hide its first attempt. The gap's end is the same event whether the gateway has read those bytes or has closed the connection.
- **Why it is not fixed:** The obvious change is to ignore a gap that ends with an empty socket, like a finished pause. That would prove false findings. The client may still hold a timely bet behind the closed receive window, and abort the
  connection, and the bytes in the buffer are not traced yet. A sound end needs the backlog to be over and each of its requests to be traced, and a new event in the trace's format. It was not built.
