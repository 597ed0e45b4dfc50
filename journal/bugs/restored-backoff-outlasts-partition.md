# A restored vote backoff outlasted a partition

- **Found by:** the model tester `outages`, on real processes. A regression of the fixes for [restarting](restarting-gateway-ends-every-view.md) and [idle](stall-grows-with-gateway-count.md) gateways.
- **How it showed:** 7 validators had no quorum for 45 s, one had a delay of 15 s, and two had `withhold_certificate`. The busy gateway crashed, and an idle or restarted one wrote. Both faults ended 4 s later, in a hostile leader's turn. That leader kept its turn, with gaps of 12 to 18 s: 3 to 6 receipts in 40 to 60 s.
- **Cause:** A producer that had missed four failed views set its vote backoff from the stated delay, whatever its own turns showed. A producer that times the outage raises it only in turns whose proposal may have reached a quorum.
- **Fix:** A restored value is provisional. At the end of the turn it is discarded, unless that turn meets the condition for raising it (`may_have_late_votes`). The same script now gives 267 to 345 receipts in 40 s and no gap above 1 s, in 2 runs with an idle gateway and 4 with a restarted one.
- **Cost:** A producer whose first four turns all reach no quorum grows its vote backoff from the start, once.
- **Tests:** `crates/simulator/tests/stalls/restored_backoff.rs`.

## Failed attempts

The tester tried three conditions on the restoration itself.

| Condition | Result |
|---|---|
| The reach is `PossibleQuorum` at the probe's result | 5 of 5 real runs failed. The first quorum of replies can hold as few as `f` of those that miss the proposal. |
| That, and a responsive quorum | Two simulator tests failed. A new process has no reply of the delayed voter yet. |
| The reach is `PossibleQuorum` at the turn's failure time | The idle case passed, and the restarted one failed in 2 of 3 real runs. |

## What remains open

If the outage ends within the producer's first four turns, the faulty leader's turn looks like one with a delayed needed voter, and gets the restored value.
In the simulator that window is under 0.2 s if more than `f` validators report a missing proposal. If at most `f` do and another has crashed, each of those turns can take 1.5 times the delay, since the silent validator may be the delayed one.
Without any restoration neither case shows, but a restarting gateway then stops commits beside a delayed voter for good, which is worse.
A review proposed to restore only after a turn that this producer has timed with a quorum. A prototype passed the expected failure below and the tests of restarting and idle producers, but only moved the long turn:
a faulty leader's turn meets the condition for the next one. The test failed again if the outage ended 30 ms after the takeover instead of 100 ms, or with a third leader that gets no votes. It was not kept.
`producer_that_takes_over_at_the_end_of_a_partition_restores_no_vote_backoff` is expected to fail.
