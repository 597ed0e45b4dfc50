# With a bare quorum, a gateway that lacked only its link to the leader saved nothing

- **Found by** a model tester.
- **Symptom.** Writes waited 18 s to over 120 s, for as long as that validator led, while it committed empty blocks.
- **Cause.** Deposing a leader needs a quorum of probe replies, which then includes the leader. No validator forwarded a batch, and the empty commits restart the validators' own timers.
- **Fix.** When a producer repeats its batches, and more than `f` validators have answered a later probe than the leader, it also sends them to one of those, which passes them on.
  Each repeat selects the next validator of the schedule. The producer learns of the commit from its polls. [The options](../routes-around-one-link.md) have the reasons.
- **Cost.** One new message, in wire version 8. While the leader answers no probe and keeps its view, the gateway uploads each batch twice. A lost link costs the first write over 1 s.
- **Limit.** Such a gateway gets no quorum of probe replies under any leader, so a crashed leader costs it the validators' own timeout of about 4 s.
- **Tests.** `crates/simulator/tests/stalls/lost_leader_link.rs`; `test_gateway_without_leader_link_stalls_writes`.

The first version of the simulator's test passed without the fix. It waited for the producer's verified height, which empty blocks raise too. It now counts receipts, as do the tests of hostile producers.

## A forwarded upload outlived its view

A model tester wrote 7.5 MB through a forwarder on a 4 Mbit/s uplink. That took 17 s within one view, and 25 s when the epoch ended meanwhile; the next small write then took 6 s.
A change of leader discarded the batches queued for the former leader, but not those for its forwarder, so both copies shared the uplink. They are now discarded too, unless the new leader
was the standby: it may be the forwarder, and needs what is queued. In one rerun the large write still took 25 s, since its upload starts again, and the next write took under 0.1 s.
The test is `batches_queued_for_a_forwarder_are_discarded_when_the_leader_changes`.
