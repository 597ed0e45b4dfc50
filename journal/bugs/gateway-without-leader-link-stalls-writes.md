# Open: with a bare quorum, a gateway that lacks only its link to the leader saves nothing

- **Found by** a model tester.
- **Symptom.** Writes waited 18 s to over 120 s, for as long as that validator led, while it committed empty blocks.
- **Cause.** Deposing a leader needs a quorum of probe replies, which then includes the leader. No validator forwards a batch, and the empty commits restart the validators' own timers.
- **Direction.** Let a validator relay the probe or the batch. No fix has been attempted.
- **Test.** `test_gateway_without_leader_link_stalls_writes` is intermittent.
