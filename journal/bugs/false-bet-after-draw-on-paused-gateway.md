# A bet in the socket of a paused gateway got `bet_after_draw`

- **Found by:** the model tester `retries`.
- **Symptom:** Seven or eight of eight bets that were sent 0.3 s before their draw were reported.
- **Cause:** Another gateway's commit time was compared with the time at which this one read the bet.
- **Fix:** With several gateways, `tcpi_last_data_recv` gives the arrival, also if the gateway has seen the draw before it reads the bet.
- **Cost:** One system call per write with a bet. The kernel's timer has ticks of up to 10 ms, and [pipelined requests](pipelined-request-hides-arrival-of-bet.md) need another bound.
- **Tests:** `test_false_bet_after_draw_on_paused_gateway` in `tests/regressions`; `bet_arrives_when_its_socket_receives_it`.
