# An idle gateway that was cut from the leader lagged over 1 s

- **Found by:** a model tester.
- **How it showed:** With the packets between gateway 1 and the leader dropped, it showed the records of gateway 0 after 0.8 to 1.4 s, until the leader changed.
- **Cause:** Only the leader pushes commits. A writer polled other validators 1.5 s after each commit, even if a poll had brought that one. An idle leader commits once per second, so no earlier silence meant anything.
- **First fix:** After a commit from a validator that does not lead, it polls after 0.4 s, and then doubles the interval up to 1 s. That left the first record up to 1.5 s late.
- **Second fix:** A leader sends the producers a heartbeat 0.55 s after its last message to them, and a producer polls after 0.75 s of silence. The heartbeat is a message of its own, since a report's
  time of the next proposal steers the sealing of batches.
- **Rejected:** An earlier poll without heartbeats would cost pairing checks in every idle network. A shorter idle interval would cost every validator a signature and an fsync.
- **Cost:** In an idle network, one wakeup of the leader and one message per producer each second. Up to two polls per idle block for a writer without its link.
- **Tests:** `polls_sooner_while_the_leader_is_silent`; `idle_producer_sees_the_batches_of_another_within_a_second`, which cuts the link at 20 times of the idle cycle.
  It replaces `test_idle_gateway_lags_without_leader`, which had the same bound on real time and failed only in some runs.
