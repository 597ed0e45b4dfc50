# Lost votes raised the producer's backoff without a bound

- **Found by:** a model, reading the timers.
- **How it showed:** Proposals and probes arrived for an hour, and no quorum of votes did. A faulty leader then cost about 10 s in the simulator.
- **Cause:** Each such turn added 10 ms, in case the votes were only late. But a late vote arrives in the end, and its leader states the delay.
- **Fix:** A turn without a certificate adds its step only up to four times the longest stated delay. Turns stay at 0.65 s or less, with each hostile behavior. The steps had also covered two other cases, which now yield a delay. For a vote that only a retransmission brings, the leader repeats the empty block that follows failed views after 0.3 s. A late refusal names no view, so each view with one adds 5 ms to the stated delay.
- **Failed attempt:** Counting every unused sync response gave turns of 3.6 s after 500 s of `flood_certificates`, whose validators request blocks that they have. The first guess, its deferred certificates, changed nothing. Only a response with a higher certificate counts.
- **Cost:** One more copy of an empty block per failing view, to each validator whose vote is missing.
- **Limits:** A validator can [feign a delay](backoff-grows-throughout-partition.md). A turn with a certificate still adds its step if a validator lacks its next proposal, since no reply states that delay. That [stays open](#the-second-attempt-kept).
- **Tests:** `recovery_time_with_faulty_leaders_does_not_depend_on_how_long_only_votes_were_lost`, `crates/simulator/tests/stalls/lost_votes.rs`.

`backoff_grows_with_the_root_of_the_time_that_views_fail` required this bug. It now loses each view's second votes. Such a turn lasts `T` in place of `1.2 T`,
so its range moved by the root of 1.2. `turns_grow_while_refusals_arrive_after_their_views` has the former range.

## Failed attempt: the same bound for turns with a certificate

A prototype bounded a turn with one certificate if more than `f` validators had its next proposal. Late votes and proposals of later steps counted like late refusals,
and the leader repeated a view's second proposal after 0.3 s. The cells have the time to a receipt with 7 validators, in 3 seeds.

| Fault on each view's later steps | Present | Prototype |
|---|---|---|
| All votes lost for 1,000 s, then two faulty leaders (1 seed) | Over 2 s | Under 2 s |
| One copy of each vote lost | 39 s | 1-2 s |
| Two copies lost | 191 s | **None in 600 s** |
| Votes 2 s late | 191-193 s | 205-208 s |
| Proposals 2 s late | 350-358 s | 166-169 s |

It was not kept. It trades a slow recovery for none, sends further copies of large blocks under overload, and leaves the growth for lost second proposals.
Until a third copy has been sent, the loss of two looks like the loss of all.
`commits_resume_if_two_copies_of_every_later_vote_of_a_view_are_lost` shows that.

The fix above made the opposite choice for a view's first votes, which [stopped commits](lost-vote-copies-stop-commits.md). No fault of Wildgate loses messages in either pattern.

## The second attempt, kept

A model that reviewed the failed attempt saw what it lacked: the growing count of copies that first votes have. Three changes together give later votes the rules of first ones.

- A leader states the delay of each vote, and not only of a view's first.
- A view's later proposals get early copies too, one less than its first, so none before 16 failed views.
- A turn with a certificate is bounded if *every* responsive validator has its open proposal. With the prototype's "more than `f`", a needed voter whose later proposals are late would never get a longer turn.

| Fault, 7 validators, 3 seeds | Before | After |
|---|---|---|
| Later votes lost for 1,000 s, then two faulty leaders (1 seed) | Over 2 s | Under 2 s |
| Two copies of each later vote lost | 191 s | 30 s |
| Two copies of every vote lost | 256 s (an earlier measurement) | 51 s |
| Three copies of every vote lost | 975 s (an earlier measurement) | 141-149 s |
| Later votes 2 s late | 191-193 s | 9-10 s |
| Later proposals 2 s late | 518-523 s | 503-522 s |
| Batches 2 s late | 2.2-2.3 s | 2.2-2.3 s |

The cost is a further copy of each proposal whose vote is missing after 0.3 s, from an epoch's 17th view on.

Lost second proposals still lengthen turns, and `recovery_time_with_faulty_leaders_does_not_depend_on_how_long_second_proposals_were_lost` is expected to fail. A follower learns of commits up to 3 s late,
so a later proposal's time since the view's start would state a delay in every healthy view.

`backoff_grows_with_the_root_of_the_time_that_views_fail` again required the bug. Its first replacement lost every proposal after a view's first, and fitted a new range to the result. A trace by a model tester showed
that only two of five turns then get a certificate and add a step, probably because the others need a replacement of their first proposal. The test now loses only the proposals on a certificate of their own view.
Each turn lasts `T` and adds 10 ms, so `T` is 0.141 to 0.154 times the root of the outage, and the earlier range holds again.

## A third attempt, for lost second proposals

A prototype had two changes. A later proposal that arrives after its view counted like a late refusal. A turn with a certificate was also bounded if its leader reported a proposal above that certificate.

The expected failure then passed, as did the other 23 tests of lost votes and partitions. With later proposals 2 s late, a receipt took 169 to 171 s instead of over 500 s.

It was not kept. Turns would grow only if a late proposal reaches the replica, and a deposed leader discards the large ones that it has queued. A slow link to one needed voter, or a late relay, could then stop commits
for good, and neither was tested. It also needs a replacement for `backoff_grows_with_the_root_of_the_time_that_views_fail`. The bug takes a long loss of only second proposals, which no fault of Wildgate causes.
