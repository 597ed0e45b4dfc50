# An old burst on a connection passed a late bet

- **Found by:** the model tester `casinos`. A regression of [the fix for pipelined bets](pipelined-request-hides-arrival-of-bet.md).
- **Symptom:** A writer kept four small requests in flight after a burst of 48 KB. Its bet passed, 5 s after the burst and 3 s after the draw's receipt.
- **Cause:** A backlog, whose start is the lower bound of all later input, ended only when the connection had no unserved request.
- **Fix:** It ends when a read empties the socket. If the socket has given 32 KiB since it was last empty, its receive window may have been closed, and the backlog lasts 500 ms longer, in which the client sends what it has held.
  Ending it at once would give the tail of a large, timely bet the time of the resume.
- **Cost:** One `FIONREAD` call per full read in a backlog.
- **Tests:** `test_old_burst_hides_late_bet` in `tests/regressions`; `backlog_outlasts_an_empty_socket_only_after_a_closed_receive_window`.

**It returned** with [the trace's checker](../trace-checker.md), as [a review](../weakened-tests.md) found. Release 0.4.0 proved this bet, and 0.5.0 only suspected it, which passes a run. A model fixer closed it.

- **Cause:** A full buffer starts a gap of `unread_bytes`, and any such gap in the 30 s before a bet may hide its first attempt. The gap's end is the same event whether the gateway has read those bytes or has closed the connection.
- **Fix:** A connection records `gap_revocation` once it has served all that the client may have sent during the gap. That is the input up to an empty socket at least 500 ms after the gap's end and the last full read,
  or up to a FIN. A revoked gap hides no attempt of a bet that arrives after its end. If the connection ends in any other way, or moves to another thread first, the gap stays.
- **Rejected:** Ignoring every gap that ends with an empty socket would prove false findings. The client may still hold a timely bet behind the closed receive window, and abort the connection.
  Delaying `gap_end` would need no new event, but a stream behind a burst would then keep the gap open for its whole life.
- **Cost:** `trace.jsonl` has version 2, which earlier releases refuse. Each gap takes one more entry, and a `FIONREAD` call between requests until its socket is empty.
- **Limit:** A bet during the gap itself stays suspected, since an equal bet may still be unread. Gaps of one gateway that are less than 1 s apart count as one.
- **Tests:** `test_old_burst_hides_late_bet`, `test_served_burst_hides_no_late_bet_on_another_connection` and `test_burst_that_is_reset_within_a_timely_bet_proves_no_retry_late`;
  `gap_is_revoked_only_after_flow_control_has_ended_and_its_input_is_served` and `ended_gap_hides_no_attempt_once_each_of_its_connections_has_revoked_it`.
