# An old burst on a connection passed a late bet

- **Found by:** the model tester `casinos`. A regression of [the fix for pipelined bets](pipelined-request-hides-arrival-of-bet.md).
- **Symptom:** A writer kept four small requests in flight after a burst of 48 KB. Its bet passed, 5 s after the burst and 3 s after the draw's receipt.
- **Cause:** A backlog, whose start is the lower bound of all later input, ended only when the connection had no unserved request.
- **Fix:** It ends when a read empties the socket. If the socket has given 32 KiB since it was last empty, its receive window may have been closed, and the backlog lasts 500 ms longer, in which the client sends what it has held.
  Ending it at once would give the tail of a large, timely bet the time of the resume.
- **Cost:** One `FIONREAD` call per full read in a backlog.
- **Tests:** `test_old_burst_hides_late_bet` in `tests/regressions`; `backlog_outlasts_an_empty_socket_only_after_a_closed_receive_window`.
