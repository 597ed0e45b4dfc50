# Cheaper hostile leaders on scarce cores

## Problem

On one core, failed and slow hostile turns held two thirds or more of the slowest 1% of records. A temporary patch logged the producer's seals, reports, probes and turns,
and a script assigned each record to the turns that its wait overlapped. Real figures are from 100 validators, 33 of them hostile, at 20,000 records/s on one core of a shared machine.
They come from that log, and are 10 to 30 ms below those of `bench`. `I` is the block interval, `T` the base timeout, and `R` a round of votes, 25 to 45 ms.

## Where the time went

| Cause | At `I` = 120 ms | Change |
|---|---|---|
| A deposed or outgoing leader reported one more commit, which counted as its successor's first. A silent successor then had `3 T` and slack. | Turns of 441 to 504 ms instead of about 170, and latencies of up to 940 ms | [A predecessor's commit](#a-predecessors-commit) |
| A slow leader had `3 T`, and `T` more per MiB, where an honest one needs `2 I + R`. | A block's oldest record took 367 to 413 ms instead of 281 | [The round timeout](#the-round-timeout) |
| With staggered checks: validators left an outgoing leader early, and all verified the epoch's commit at once. | At `I` = 70 ms, 11 of the 14 worst incidents, with 300 to 830 ms | [Trailing blocks](#trailing-blocks) |

A slow leader has about 12% of the records of `game`, so the p99 is close to the latency that it can keep up. A single failed turn adds only its few slowest records, and matters
once its latency exceeds that p99 by about 250 ms. So the sustained deadline came first, and the cost of a probe last.

## A predecessor's commit

It now counts as a certificate, as in [the reverted attempt](leader-change-cost.md#a-predecessors-commit-built-and-reverted), and the simulator's tests pass without the prepared successor.
`slow_leader` computes its deadline in the same way. In the same three seeds, no successor without a proposal then lasted more than 200 ms. Its gain in the p99 was not measured by itself.

## The round timeout

The last `T` of each deadline, and the `T` per MiB, became the [round timeout](../docs/protocol.md#the-producers-deadline) `U`. It follows the measured latency of the previous turn, and is never above `T`,
so a hostile leader can at most restore the earlier deadlines for its successor. With `I` up to 30 ms nothing changes.

| Side by side, 100 s, with staggered checks and learners | Without `U` | With it |
|---|---|---|
| `game`, `I` = 85 ms, one seed: p50; p90 of the records in slow turns (ms) | 248; 304 | 181; 219 |
| `game`, `I` = 70 ms, two seeds: the same | 185; 246 | 149; 194 |
| `hostile`, `I` = 85 ms, epochs of 32 blocks, tmpfs, two seeds; only the first certificate's `U` differs: p50; p90 of the records in failed turns | 168; 441 | 149; 302 |

Honest turns had a p90 of 165 ms at `I` = 70 ms. Stalls of the shared disk set the p99 of the first two rows. No honest leader was deposed in those runs.

| Variant | Result | Decision |
|---|---|---|
| The periodic probe leaves when a batch is due by `U` | On a simulated core that is 79% busy, the mean p99 of 16 seeds after a beacon outage rose from 439 to 549 ms: a probe made each late commit later. | It waits for `3 I`, as before. With staggered checks too, both then had 362 ms. |
| `U` also for the successor of a failed leader | After `invalid_signatures`, every voter must verify a forged certificate. In 12 simulated seeds, 44 honest leaders were deposed instead of 18. | The successor has `T` until its first commit. |
| `U` also between the first certificate and the first commit | A turn's unpaced blocks can be empty. Healthy networks of 4 validators deposed a leader in 7 of 24 seeds instead of none. | `T` there. 5 of 200 seeds still depose one, by the unchanged `2 T`. |
| `U` without the round trip | By calculation, a round trip just below `I / 2` raises neither `T` nor `U`, and would use up an honest leader's slack. | Three round trips are added. |
| `U` from the leader's announced proposal time, or from the fastest recent turn | A leader chooses both. | Not built |

## Trailing blocks

Three kinds of message ended the wait for trailing blocks, and none proved anything. Any follower's sync info started the incoming leader, and `timeout_flood` draws such replies.
A proposal of the incoming leader counted for any later view, and `flood_certificates` sends one for the last possible epoch. So did any one peer's timeout. The first and last rule were deleted, and the second needs the proven view.

| `game`, `I` = 70 ms, epochs of 32 blocks, tmpfs, two seeds side by side | Before | After |
|---|---|---|
| p99; p99.9 (ms) | 195; 352 | 183; 327 |
| The highest latency around a turn of those two behaviors (ms) | 214 to 506 | Up to 221 |
| p99 of the records at a change of epoch (ms) | 219 | 129 |

A hostile incoming leader can still end the trailing blocks with a real proposal, and no behavior does that on purpose. To prevent it, followers would have to ignore that proposal until a producer tells them that the outgoing leader is late.

## Peaks, pauses and overload

With `game`, on the disk, in three runs each. The intervals were 66 or 70 ms on one core, and 20 ms on four. These runs precede the change to the trailing blocks.

| Case | Result |
|---|---|
| All validators paused for 0.6 s on one core, twice per run | The worst second had a p99 of 0.9 to 1.06 s. Records that were sent 1 s after the pause began had 170 to 220 ms again. |
| 80,000 records/s for 2 s on one core, with a patched schedule in `bench` | The worst second had 1.7 to 2.3 s. The p99 was back at 180 to 200 ms within 1 to 2 s of the end. |
| 100,000 records/s on 4 cores, while the leader and 10 validators crash and the beacon stalls | p99 of 83, 172 and 79 ms; the worst second had 227 ms. |

No change was aimed at these rows, and the share of each change in them is not known.

## Probes on a full uplink

`test_backlog_never_drains_slow_uplink` began to fail, with 4,000 to 4,500 of 5,000 records/s. The build before all of these changes, the learners and the staggered checks passed three runs within 160 s, with about 5,500, and had not passed a fourth after 190 s.
The deadlines were not the cause. With the round timeout and the rule for a predecessor's commit both disabled, the rate was still about 4,500, and a build without the change to the trailing blocks failed too.

The responses and acknowledgements of 12,800 HTTP connections take about half of the link, and its queue drops over a fifth of the packets. Probes left 2.3 times a second, mostly to repeat one that the upload had delayed.
About one epoch in three began with a leader that received no batch for 1.5 to 2 s, and was deposed after one fast probe.

| Variant | Result | Decision |
|---|---|---|
| None | Two runs of two failed, or had not passed after 190 s | |
| A slow probe is not repeated early while a transfer is announced | Two runs passed in 171 and 176 s, one had not passed after 190 s, and one failed with 4,336 records/s | Kept. So few runs do not prove a gain. |
| Only the periodic probe leaves then | Two of five runs passed within 190 s. Four unit tests of the length of turns during transfers fail | No |

The cause showed in the bytes per socket. The gateway's trace has about 300 kB/s, as much as its batches. The coordinator used to fetch it on new connections, which got 0 to 10 kB/s of that link by accident.
Once it kept its connection, the trace took 56 to 196 kB/s. Two guesses were wrong: a standby's copies (there was no standby), and pages that time out and repeat (the trace advanced).

| Variant | Runs that passed | Their time (s) |
|---|---|---|
| Pages are compressed, by a factor of about 2.5 | 5 of 6 | 145 to 296 |
| And a slow page is followed by a pause of seven times its transfer | 8 of 8 | 138 to 149 | |

The acknowledgements of the generator's TCP keepalives take another fifth of the link while 12,700 requests wait. They are part of the test's load, and stay.

## What stands in the way

With the default interval of 82 ms, `bench` measured a p99 of 283, 231 and 231 ms for `game` on one core and a disk, in runs of 60 s with seeds 1 to 3. The p99.9 was 565, 334 and 337 ms.

At `I` = 70 ms, ordinary blocks have a p99 of 161 ms, slow turns one of 200 ms, and the whole run 183 ms on tmpfs. The rest is in the p99.9:

| Incident | Highest latency (ms) | Its parts (ms) |
|---|---|---|
| One failed turn | 160 to 220 | The oldest record's age, 35 to 55; the turn, 30 to 100; the successor's first commit, 45 to 75, against `2 R` |
| Two in a row | Up to 450 | The second has `1.2 T`, and a `T` that its predecessor's probe may have raised |
| A slow leader that misjudges its deadline | 220 to 330 | `2 T + U`, its slack, and the successor |

A probe takes 8 to 20 ms of the core, and the handover 15 to 25 ms until the successor's first report. So a certificate inside the proposal, a smaller probe or a prepared successor would each save at most 10 to 20 ms of a failed turn,
and were not built. The first would also cost each follower a pairing check.

With four networks and their generators on 4 cores, the median p99 of eight runs was about 220 ms. A peak of at most 40 instead of 80 ms gave 280 ms, and at most `1.5 T` of slack 220 ms. Neither was kept.
