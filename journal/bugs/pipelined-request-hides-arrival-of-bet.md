# A pipelined bet got `bet_after_draw`

- **Found by:** the model that fixed [the bet on a paused gateway](false-bet-after-draw-on-paused-gateway.md).
- **Symptom:** A bet that preceded its draw was reported if a further request followed it into the socket of a paused gateway. So was one that waited behind a held write, on a single gateway without a pause.
- **Cause:** The kernel has only the time of a connection's last byte, and a single gateway used the time at which it began the request.
- **Fix:** A connection keeps the time of each read. With several gateways, each HTTP thread also has a heartbeat. A request that is read just after a gap in it, and that has further bytes behind it, counts as having arrived at the gap's start.
- **Cost:** With several gateways, 100 wakeups a second per HTTP thread. Requests that go to hyper have their headers parsed twice. A late bet that another request follows passes if its draw was saved during that pause: the socket then has the same bytes and times as for a timely one. A pause under 20 ms is not detected.
- **Open:** While hyper serves a read, or a large or chunked write, the reads of the socket have no times. Taking the read times at the start of the exchange fixed only the requests that had arrived by then.
  A later one has the time of the connection's last byte. Using the exchange's start instead would pass every late bet behind a long poll. Not tried: a time for each read of `buffer_input`.
- **Tests:** `test_pipelined_request_hides_arrival_of_bet`, `test_pipelined_bets_follow_the_start_of_a_pause` and `test_bet_behind_pipelined_request_is_late` in `tests/regressions`. One case of `test_pipelined_request_hides_bet_behind_chunked_write` is expected to fail.
