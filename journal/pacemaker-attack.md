# Attacking the producer-timed pacemaker

## Problem

Three earlier pacemakers passed their own tests and then stalled under a coalition that was built for their rules. So
the new one was tested against coalitions that were scripted from its source. The goal: with any 33 of 100 validators hostile, at 20,000
records/s on 4 cores, no gap above 2 s, a p99 of at most 1 s, and no long runs of deposed honest leaders.

Unless a row says otherwise, the figures are from the simulator's CPU model, seed 1, in runs of 10 to 60 s. The scripts
are in `crates/simulator/tests/stalls`. They overstate the coalition in three ways. Its scripted messages cost it no CPU
time. It gets the timeouts in the replies to probes for the views that it leads. And a received message costs 40 µs,
where the transport assumes 9 µs.

## The old attacks, adapted

| Attack | p99 | Longest gap |
|---|---|---|
| 13 timeout certificates formed before the producer's, and shown to 34 honest validators | 161 ms | 314 ms |
| The same, with 104 invalid certificates to the next leaders | 176 ms | 333 ms |
| Two hostile leaders in a row and a stale certificate, alone or inside refused proposals | 274 ms | 264 ms |
| Two groups in different views, one with a base timeout of 2 s (397 s before) | 208 ms | 217 ms |
| One burst of 250 copies of a proposal | 859 ms | about 1 s |
| Slow leaders with 100 copies of every eighth proposal | 770 ms | 768 ms |
| Slow leaders with up to 300 ignored messages per block | 192 ms | 210 ms |
| Slow leaders, and 600 ms in which every honest message takes 200 ms | 601 ms | 752 ms |
| One honest validator with a base timeout of 2 s, and a coalition that only votes | 138 ms | 279 ms |
| An invalid certificate from each member to each honest validator, every 31 s | 83 ms | 287 ms |

Hidden timeout certificates no longer pay. A validator that is ahead answers the next probe with its sync info, so the
producer follows within one deadline. They are also hard to get: a leader must provoke 34 timeouts with a violation, each
victim ignores it for the second until the timeout leaves, and it can spare only 33 voters. That takes two groups and over
2 s, and a default epoch lasts 1.8 s. Holding proposals to lengthen the turn failed: with a sixth of the voters gone, the
leader missed its deadline after 0.6 s. So `split_views` also hides the last blocks of its epoch, which needs no timeout.

## What broke

Each fix was measured as a prototype against the same script.

| Attack | Result | Cause | Fix, and its own gain |
|---|---|---|---|
| A leader sends its epoch's last blocks to 34 honest validators, and the next leader is silent. | Gap of 4-5 s | The other 33 saw the certificate in each probe, but asked nobody for its block, as a producer serves none. The producer had 34 timeouts for the new view. | Ask the certificate's signers: 1.1 s |
| The same, with 33 adjacent indexes | Gap of 1.1 s | Requests went to the next 1, 2, 4, 8 and 16 validators, all hostile. | Rotate with a stride: 171 ms |
| Five producers and `withhold_certificate`; with `silent` | 79 of 87 honest leaders deposed; 10 of 21 | Later producers deferred the report of a turn's first certificate past its deadline. | Verify that report at once: 31 of 41; 8 of 19 |
| The same, and even with no hostile validator | The rest | A leader waited for the first due batch only. The producers that get its report last missed each block, and spent all slack. | Wait for each active producer: 1 of 12; 0 of 11. p50 78 to 62 ms |
| 128 ignored messages from each member to each new leader | 36 of 39 honest leaders deposed | The leader is busy for 170 ms while probes stay fast. | Tighter rate limits: 0 of 9 |
| The same once to all validators; 40 per second to all | Gaps of 3 s; p50 of 3-4 s | The limits gave every peer the rate that only a leader needs. | The same: gaps of 0.44 s and 0.46 s |
| 1,000 messages per second from each member to the producer | p50 of 3 s | A producer limited only bytes and reads. | 100 per second: p99 149 ms |
| A leader earns its slack and stops. Six members follow each probe with forgeries. | Gap of 880 ms | Slack was counted in base timeouts, so it grew with them. | Count it in time: 548 ms |
| Members answer probes at once and never vote. One honest validator is 20, 50 or 100 ms away. | 84 of 102, 36 of 46 and 18 of 24 honest leaders deposed | Probes miss the voter that each certificate needs. The backoff decayed by the rule for an established leader, which the next one could not meet. | Decay only if the turn's start would have fit too: 12 of 32, 6 of 16 and 6 of 12 |

The first prototype of the rate limits gave the leader's rate only for stored blocks. A follower that lacks blocks stores
none, so it fell behind the proposals until the next turn. A higher rate for the current leader cured that in the prototype.

With only the slow path, three silent leaders in a row took over 30 s at 100 validators. Every validator started its
rotation at the same peer, so a new view reached three more validators per second. Sync info now starts at the sender's index.

## What did not break

| Attack | p99 | Honest leaders deposed |
|---|---|---|
| Hints of zero or of an hour, every 2 ms, which also cut each outgoing turn short | 93-125 ms | 0 of 11 |
| Invalid first votes from 16 or 17 members that signed recent certificates | 79 ms | 0 of 9 |
| A request every 2 s, under four behaviors | 99-255 ms | 0 |
| A producer that restarts every 3 s, under four behaviors | 105-455 ms | 0 |
| `hide_block` or `discard_parent`, whose refusals delay a first certificate | 81-164 ms | 0 |
| `invalid_signatures`, with invalid shares to leaders and to the producer | 247 ms | 3 of 35 |
| `raise_deadlines` with `grind_schedule`, `flood_certificates`, `censor` or `stall_leader` | 109-605 ms | 0 |
| `raise_deadlines` with `hide_block` | 205 ms | 5 of 38 |

A wrong guess: invalid first votes were expected to depose every honest leader, since the search takes about as long as
the deadline for a first certificate.

## The final rules

A second attack aimed at the rules that changed afterwards: the allowance, the slow backoff step, the rate limits and the
choice of sync sources. Runs last 60 s or more.

| Attack | Seeds | p99 | Longest gap |
|---|---|---|---|
| A validator restarts after 15 s, or wiped after 5 s. Members claim the latest certificate 8 times a second and serve nothing, then stop voting 2 or 10 s after the restart. | 3 each | 76-78 ms | 245 ms |
| Slow leaders, and 100 ignored messages a second from each member to each honest leader | 3 | 109-123 ms | 82 ms |
| Slow leaders, and 15 ignored messages from each member to all every 2 s | 3 | 499-665 ms | 576 ms |
| Members in a row fail on purpose, and the last has `grind_schedule`; `raise_deadlines` | 3 each | 106-123; 520-885 ms | 248; 900 ms |
| Silent leaders after a turn of `raise_deadlines` | 8 | 475-569 ms, and **1.03 s** with five silent leaders | 1.36 s |
| `raise_deadlines`, and 6 ignored messages a second from each member to all | 8 | 710 ms to **1.00 s** | 797 ms |

The last two rows miss the goal in one seed each, and an earlier build gave 1.47 s and a gap of 1.82 s in the first of them. The
allowance adds to a base timeout that the coalition has already raised. Without it, their worst p99 is 911 and 875 ms. Counting only
the latency above `3 T`, in place of `3 I`, gave 637-884 ms in the last row, and [a later change](scarce-cores.md#raised-deadlines) took part of that.

**One reply undid the slow backoff step.** The step depends on the slowest reply to a probe, which a single member can choose, with a
late reply or an invented id. In this script a partition lasts 30 s or more, and ends when the next two leaders are silent. The opposite case is a
coalition that answers probes and never votes, with one honest validator 1 s away.

| A single reply counts | Gap after the partition, 3 seeds | Gap with the distant validator |
|---|---|---|
| In full | 17 s to over 20 s | 8 s |
| Not at all, only a quorum's time | 1.8-5.1 s | 53 s |
| Up to 150 ms | 4.0-8.9 s | 8 s |

**The standby** did not run in these simulations, which reported no round trip. With a round trip of 8 ms forced on every producer, and
the real delays unchanged, all 34 coalition tests passed.

**Slow leaders now estimate the allowance**, from the arrival times of the proposals before their turn. The estimate is a lower bound.
Each figure is the median of 4 seeds of `--load hostile`.

| Behavior | p99 before | p99 after | Timeout certificates |
|---|---|---|---|
| `slow_leader`, on 4 cores and on 1, where the estimate stays zero | 121, 581 ms | The same | 17, 4 |
| `slow_leader`, on 2 cores with an interval of 30 ms | 189 ms | 192 ms | 3 before and after |
| `grind_schedule`, the same | 208 ms | 205 ms | 3, then 4 |
| `raise_deadlines`, on 4 cores | 472 ms | 502 ms | 2, then 3 |

On 4 cores `slow_leader` lost 13 of 14 turns after 3 or 4 blocks: the probe that its delay causes makes its next vote take 22 ms
in place of 14. With a further margin of 1.5 votes and an eighth of an interval it kept every turn in the median of 3 seeds, but the p99 fell to 98 ms. The
narrow margin harms more, so it stays.

## With a round trip

`ClusterConfig::round_trip` adds a uniform delay and reports it to producers and validators, so the standby, the slow-start time and
the round trip's share of slack and congestion run in `tests/stalls/round_trips.rs`. The simulator has no TCP slow start, so it
shows what those rules cost and not what they gain. Each row has 4 seeds of at least 35 s, with 33 members at 20,000 records/s on 4 cores.

| Attack | p99 at 20 ms | Longest gap | p99 at 80 ms | Longest gap |
|---|---|---|---|---|
| `slow_leader` | 251-302 ms | 253 ms | 0.95-1.04 s | 672 ms |
| `raise_deadlines` | 633-762 ms | 562 ms | 1.05-1.29 s | 853 ms |
| `silent` | 239-420 ms | 449 ms | 0.99-1.28 s | 1.40 s |
| `withhold_certificate` | 298-497 ms | 588 ms | 1.01-1.18 s | 1.02 s |
| `stall_leader`, and the honest standby restarts | 0.34-1.31 s | 1.36 s | 1.03-1.25 s | 1.46 s |

No honest leader was deposed in these runs. At 80 ms the median is 427 ms or more, and the p99 misses 1 s in most seeds.

**A standby that reconnects without a disconnection**, as after a power loss, still counted as having its batches. Its handover had
none, and 31 honest leaders were deposed in the 8 runs, with gaps of up to 2.24 s at 20 ms and 9.70 s at 80 ms. With the batches sent
again on each new connection, none was deposed, and the longest gaps were 1.48 and 1.46 s.

## Stale replies to probes

A third attack aimed at [the rules for scarce cores](scarce-cores.md) and for restarts. While one honest validator is down, a probe has 66 replies and stays open.
One member completes any of them, so it chooses a duration of up to the outage's. Over 30 s it raised `T` to 45 s, and the probes carried that to every validator's
timer. The rows have the longest gap after the validator's return, with seed 1 of `stale_replies.rs`.

| The last stale reply | Gap | Cause | Fix | Gap with it |
|---|---|---|---|---|
| Is just recent enough to count for the deadline | 11.8 s | The producer stopped probing once the time of a failure was known. | The periodic probes go on. | 1.1 s |
| Is for a probe after the deadline | 4.0 s | The same, while the leader got the probe's time again. | The same | 1.1 s |
| Ends a turn at a `T` of 9 s, with the backoff running | 20.7 s | The backoff kept that `T` for each hostile leader in a row. | A later probe limits the backoff. | 5.5 s |

The first fix also helps without a coalition. With all 31 validators delayed by 5 s, the longest gap was 254 s in 2 of 8 seeds, and is now 33 to 40 s in all.
Two other fixes failed in that case. A limit of 1 s on the time after a probe left gaps of about 200 s in 3 of 8 seeds. Together with it, a backoff that rises by at most 1 s per failure
gave 337 s in seed 1, and 3.6 s in the last row above.

| Other attack | p99 | Longest gap |
|---|---|---|
| 33 honest validators are 30 or 80 ms away, and members only answer probes. With a request every 2 s, an honest leader's last reply is old. | 236; 724 ms | The same, with 8 of 12 and 4 of 8 honest leaders deposed |
| Members vote and answer no probe, and one honest validator is 50 ms away: `slow_leader`; `stall_leader` | 563; 279 ms | 592; 373 ms |
| The same at 200 ms | **1.95; 2.48 s** | 1.79; **2.71 s** |

The last row stays. A producer cannot tell those members from ones that do not vote either, for which that `T` is right.

The light client's exemption of a known certificate was only read. It compares the whole certificate with one that it has verified itself or has from genesis, and
always verifies the proof's second one.

## Bursts before a leader stops

A fourth attack aimed at the periodic probes, the limit on the backoff, the probe time that a commit keeps, and the allowance from `2 I + T`.
None of those rules caused a stall, but one coalition misses the goal. Members have `raise_deadlines`, and each sends every honest validator a burst of 15 ignored messages,
within the rate limits. The next probe takes up to 355 ms, so `T` is 1 s. The leader stops, and keeps its turn until that probe is repeated one `T` later.

The cells have the p99 and the longest gap, in runs of 60 s. No honest leader was deposed.

| Attack | Seeds | Unchanged | A slow probe is repeated after 250 ms | Only if it took twice as long as the last |
|---|---|---|---|---|
| One burst at a member's 30th block, which is its last | 8 | **1.12-1.39 s**; 1.33 s | 0.76-0.97 s; 0.97 s | The same as after 250 ms |
| The same, split 4 to 11 or 6 to 9 behind two probes | 6 each | **1.59-1.96 s**; 1.97 s | 0.77-1.52 s; 1.50 s | 1.14-1.59 s; 1.66 s |
| One burst at each leader's 40th block, and members in a row are silent but for the last | 20 | 0.54-**2.22 s**, above 1 s in 9; **2.42 s**, above 2 s in 5 | 0.57-1.23 s, above 1 s in 6; 1.49 s | The same as after 250 ms |

The miss is older than those rules. In 8 seeds of the last row, the worst p99 and gap were 1.95 and 2.22 s with an allowance from `3 T` or with none, and unchanged when a commit discards the probe time.
Neither prototype was kept: both miss the goal once the coalition adapts, and their further probes were not measured on real saturated cores. The cause is the work that a burst's budget admits.

| Other attack | Seeds | p99 | Longest gap |
|---|---|---|---|
| A burst in each honest turn, to raise the allowance, and then up to 5 silent leaders in a row | 3 each at 2 blocks | 421-426 ms | 663 ms |
| A stale reply raises `T` to 7 s, and open probes keep it across commits until the absent validator returns. Then `slow_leader` or `silent`. | 3 each | 74-116 ms | 204 ms |
| A reply to a probe of that outage 10 s after its end, which raises `T` to 39 s | 3 each | 74-108 ms | 188 ms |

Commits continued or resumed under each delay. These are the longest gaps with 4, 7, 31 and 100 validators, in 16, 8, 3 and 3 seeds of 240 s, or of 120 s with 100, without the CPU model.

| Delayed | Members | 0.3 s | 1 s | 2 s |
|---|---|---|---|---|
| All | None | 2.1 s | 8.0 s | 18 s |
| All honest ones | `silent`; `slow_leader`; only probe replies, always or only in honest turns, with or without votes | 6.4 s | 29 s | 45 s |
| `f` honest ones | Only probe replies | 8.4 s | 15 s | **171 s**; 169 s in one run of 260 s with 100 |

In the last row no probe measures the delay, and above 1.2 s the backoff rises by only 10 ms per failed turn.

The on-demand exemption from previews was only read. It adds at most two unverified entries per closed round that a draw names, and a header has at most 16.
So the work is bounded per draw and per header, but not as a share of the CPU time.

## Limits

- Hostile leaders in a row raise the backoff. The gap is 0.4, 0.8, about 1, 2 and 5-6 s after 5, 8, 10, 12 and 16 of them.
  Twelve have a chance below 3^-12 per epoch, unless the coalition is chosen for a schedule that is already known.
- Work that a coalition causes on shared cores raises the base timeout, as it is meant to. With 16 forgers behind each probe,
  or `raise_deadlines` against five producers, the p99 of a 30 s or 20 s run stayed above 1 s with every fix. An invalid
  certificate now suspends its sender's checks for 60 s. Over 60 s, p99 is 986 and 868 ms, and the gap 1.48 and 1.11 s.
- A flood of all validators within the new limits (8 messages per second, bursts of 16) keeps the bounds, with a p99 of
  512 ms, but deposes 4 of 9 honest leaders. One burst and the backlog behind it depose 13 of 18.
