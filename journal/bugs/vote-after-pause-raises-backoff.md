# A late vote after a pause lengthened the turns of an outage

- **Found by:** the model tester `backoffs`, as a regression from the [fix for slow links](slow-link-to-needed-voter-stalls-quadratically.md).
- **How it showed:** One of 4 validators was partitioned. A second was paused for 60 s, and a third from then on. A paused leader at the end of that outage cost 49 s, against 2 s before that fix.
- **Cause:** The resumed validator's vote counted as a link delay of 60 s until the next commit. Validators that answered no probe counted as possible voters, so the vote backoff grew toward that delay. An older fault of the same kind: one slow probe justified large steps of the other backoff until the next commit, up to 8 times its duration.
- **Fix:** Validators report each sender's latest delay, and the producer forgets a report after `n` failed turns. A turn without a quorum of responsive validators raises neither the vote backoff nor the backoff's steps of 10 ms. The vote backoff does not postpone the detection of a silent leader. A slow probe justifies one large step.
- **Failed attempts:** Counting a late vote only when it recurs, as for proposals, raised the stall on slow links to 30 times their delay; the tests allow 25. Counting every validator with a reply in the turn as responsive let each switch between two pauses raise the vote backoff: 12 pauses of 60 s cost 17 s.
- **Cost:** A needed voter whose replies arrive in bursts raises the vote backoff once per burst.
- **Tests:** `crates/simulator/tests/stalls/pauses.rs`, `minute_of_failed_turns_after_one_slow_probe_does_not_raise_the_deadline_to_many_seconds`.

The last test's predecessor required the older fault: a deadline above 5 s after one probe of 3 s and a minute of prompt ones.
`minute_of_failed_turns_raises_the_deadline_to_many_seconds_if_a_quorum_is_repeatedly_slow` keeps that bound for slow probes that recur.

The model tester `votes` measured the cost with `f` validators partitioned. With a needed voter that runs for 2 ms every 3 s, the first write takes
79 to 112 s instead of 42 to 63 s (4 runs each). With two of seven at 12 s of jitter it takes 60 to 81 s instead of 49 to 66 s (3 runs each).
