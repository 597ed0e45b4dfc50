# A pipelined bet got `bet_after_draw`

- **Found by:** the model that fixed [the bet on a paused gateway](false-bet-after-draw-on-paused-gateway.md).
- **Symptom:** A bet that preceded its draw was reported if a further request followed it into the socket of a paused gateway. So was one that waited behind a held write or a waiting read, on a single gateway without a pause.
- **Cause:** The kernel has only the time of a connection's last byte, and a single gateway used the time at which it began the request.
- **Fix:** A connection keeps the time of each read, also while hyper serves it. hyper gets the bytes of one read at a time and asks for more only if it has no complete request, so each request ends in the bytes that it got last.
  With several gateways, each HTTP thread also has a heartbeat. What is read just after a gap in it counts as having arrived at the gap's start, except for the last byte, whose time the kernel has. hyper gets that byte separately.
  Likewise, what a connection reads after its buffer of 32 KiB was full counts as having arrived when it filled, since TCP may have held it back in the client.
- **Cost:** With several gateways, 100 wakeups a second per HTTP thread. A late bet passes if its draw was saved during that pause and another request follows it, or while that buffer was full: the gateway then has the same bytes and times as for a timely one.
  So does [a large one](pause-hides-late-bet.md). A pause under 20 ms is not detected.
- **Failed attempts:** Parsing the requests a second time at the start of hyper's exchange fixed only those that had arrived by then. Using the exchange's start for the others would pass every late bet behind a long poll.
  Giving hyper the last byte of every read separately would keep its adaptive buffer at the minimum size.
  The first version took the kernel's time for the last byte without checking that the socket was empty. A pause that began between the read and that call gave 13 of 2,700 timely bets the time of the later request.
- **Tests:** `bytes_that_arrive_after_a_read_do_not_change_its_time`; `test_pipelined_request_hides_arrival_of_bet`, `test_pipelined_bets_follow_the_start_of_a_pause`, `test_false_bet_after_draw_behind_held_write`, `test_pipelined_request_hides_bet_behind_chunked_write`,
  `test_pipelined_request_hides_bet_behind_waiting_read` and `test_pause_hides_arrival_of_single_bet` in `tests/regressions`.
