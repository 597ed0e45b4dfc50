# Probes that wait before they leave

## Problem

A leader that is late gets twice a probe's time `d`, counted from the probe. With a block interval `I` of 62 ms on one simulated core, nearly every honest new leader was still probed:
the probe left after 45 to 60 ms, and a first certificate takes 50 to 70 ms. The probe costs as much CPU time as a round. So it delayed that certificate to 80 to 110 ms,
measured the round and raised the base timeout `T`, and sometimes deposed the leader.

The simulator ran 100 validators at 20,000 records/s, half of the seeds with the behaviors of `game` and half with those of `hostile`. "Slow" has pairings of 1.1 ms, as without AVX-512, and reproduces
the real p50 and CPU time per block. "Fast" has three quarters of those costs. `L` is the highest latency of an incident with failed turns.

## Change

The second `d` is for votes that are ahead of the replies. A quiet machine has none, and spends that time idle. So the producer now waits first and probes afterward, for three quarters
of the shortest of its last eight probes. The leader still has `2 d` from when the probe was due. No view ends earlier than before for the same `d`, so the argument for liveness is unchanged,
and so is the deadline that `slow_leader` computes.

The table has a prototype that waited for the whole time of that probe.

| Simulated, before; after | Probes per turn | Honest leaders deposed | First commit of an epoch (ms) | Mean `L` (ms) | p99 (ms) |
|---|---|---|---|---|---|
| One fast core, `I` = 62 ms, 24 seeds | 0.90; 0.38 | 23; 7 | 122; 104 | 434; 382 | 420; 351 |
| One slow core, 82 ms, 16 seeds | 1.04; 0.45 | 4; 0 | 155; 122 | 565; 529 | 595; 476 |
| 4 fast cores, 17 ms, 24 seeds | 0.44; 0.32 | 1; 1 | 24; 24 | 96; 96 | 80; 79 |

In the second row a leader and its next three successors had the product's priority, which the simulator gives only to the leader and only from its second input.

With the whole time, a view ends at the quorum's last reply, and the leader has no time to report a certificate. A launch's slow probe, cut to a bound, made the next failed turn longer, so such a probe now gives no delay.

## Real processes

The same build ran with and without the delay, on `game` with three seeds, before that day's savings of CPU time. The one-core pairs ran side by side. The host's other cores were saturated, which slowed a block by up to a third, so the p99s show no gain.

| Without; with | Turns | Probes per turn | Honest leaders deposed | An honest successor's first commit (ms) | Mean `L` (ms) | p99 (ms) |
|---|---|---|---|---|---|---|
| 4 cores, 20 s | 62; 59 | 1.26; 0.71 | 0; 0 | 44; 42 | 172; 155 | 104, 199, 1,799; 134, 156, 98 |
| One core, 82 ms, epochs of 32 blocks, 35 s | 51; 49 | 0.88; 0.73 | 0; 1 | 194; 134 | 448; 376 | 870, 451, 368; 707, 759, 344 |
| One core, 62 ms, 60 s | 48; 47 | 2.90; 2.94 | 4; 4 | 261; 217 | 645; 711 | 1,188, 1,613, 765; 1,262, 1,409, 829 |

The turns exclude the first epoch. In the last row the core was 92% busy, so few probes were quiet.

## A test whose burst missed the probe

`burst_before_a_leader_stops_keeps_the_bounds` requires its attack to raise `T` above 100 ms. With the delay and the cheaper checks after hostile turns, `T` reached 97 ms, and exactly as much with a burst 6 ms later. So the burst did not set it.
A fixed wait of 40 ms met that requirement in two seeds of three, and waits of 0 to 70 ms in three of six. The burst now follows the next probe, which raises `T` to about 230 ms in six seeds of six, with a p99 of 544 to 919 ms against the unchanged bound of 1 s.
In seed 1 that gives the same figures as `bursts_behind_two_probes_keep_the_bounds`, probably because the rate limits pace both bursts alike. `bursts_with_silent_predecessors_keep_the_bounds` keeps the earlier timing.

## The end of a beacon outage beside a busy neighbor

`the_end_of_an_outage_barely_slows_ordering_beside_a_busy_neighbor` allows 1.5 times the usual p99. The delay lowered that usual p99, and not the one after the outage, so three of six seeds exceeded the ratio instead of one, until [the operators paced their backlog](bugs/end-of-outage-slows-ordering.md).

| p99 of seeds 1 to 6 (ms) | Usual | After the outage |
|---|---|---|
| Without the delay | 320, 302, 292, 304, 314, 299 | 346, 364, 562, 343, 348, 355 |
| With it | 263, 259, 255, 266, 259, 261 | 408, 391, 551, 339, 406, 353 |

## The block interval

It is unchanged. The simulator's fast costs, with 16 seeds and default epochs:

| Cores | `I` and least `T` (ms) | p50 (ms) | p99 (ms) | Cores used | Turns |
|---|---|---|---|---|---|
| 1 | 82, 72, 62, 52 | 163, 146, 130, 115 | 313, 269, 309, 303 | 0.66, 0.70, 0.76, 0.82 | 208, 229, 263, 308 |
| 4 | 20, 17, 14 | 41, 36, 32 | 71, 61, 63 | 1.64, 1.85, 2.19 | 282, 317, 390 |

- **On one core a shorter interval lowers the p50, and failed turns keep the p99.** With the slow costs, 62 ms raises the p99 from 476 to 667 ms. One real pair had 672 ms at 70 ms against 402 at 82, and two of the simulator's tests of a beacon outage fail at 70 ms.
- **On 4 cores 17 ms gains a seventh,** but only if the least `T` follows it, since a slow leader sustains `3 T`. That shortens the deadlines of every small network too, which was not tested with real processes.

## What stands in the way

On one fast simulated core at 68 ms, the median incident has an `L` of 305 ms. A failed turn takes 130 ms on average, and the successor's first commit 123 ms.

- **Blocks that follow each other at once cost their whole CPU time.** A paced round takes 19 ms, since the stragglers, the bundles and the hostile messages follow it in idle time. A successor's second round takes 39 ms.
- **Its first round takes 60 to 100 ms.** It also has the change of view, the probe's last replies and the timeouts that each `timeout_flood` validator sends to all. A deadline must exceed that round, so a failed turn cannot be much shorter.
- **The first second of load** was the worst one in 8 of 10 real runs of 10 s on one core, at 280 to 980 ms. Voters check the launch's beacon rounds then, and a slow first leader uses the `T` that the launch has raised.

## What failed

| Variant, on one fast core unless stated | Result |
|---|---|
| The leader gets `1.5 d` | `L` 410 instead of 434 ms, but 29 instead of 23 honest leaders deposed |
| Probes of up to `0.9 I` do not raise `T` | 42 deposed |
| The first certificate is due after `1.6 U` instead of `1.2 U` | 2 deposed and `L` 367 ms, but each failed turn is longer wherever the round is short |
| Learners from a view's second block on, with or without the ramp at its end | 66 and 64 deposed; on 4 cores `L` 104 and 98 instead of 96 ms |
| The pacer stretches from `0.8 I` by a factor of 2, or never | No difference on one slow core at 82 ms. At 62 ms the p99 was 780 and 709 against 667 ms. |
| The pacer keeps 1.5 voting times, with real processes, in five pairs of 10 s | The first second had 351, 570, 649, 494 and 980 ms, against 278, 491, 590, 394 and 970 ms. |
| A longer wait after validators have timed out by themselves | No difference |
| `0.6 T` for the first commit and `U` for the first certificate, on 4 fast cores | 2 ms less per failed turn |
| Half of the slack, on 4 fast cores | `slow_leader` then held almost no proposal, for a cause that was not found. That would test less, so the slack stays. |
