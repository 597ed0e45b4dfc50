# The default block interval

## Problem

An ordinary record's p99 is two intervals and a round of votes, and a slow leader may take three base timeouts, which follow the interval. In 0.4.0 a shorter interval lowered only the p50, because
failed turns and bursts of pairings set the p99. The interval also follows the count of cores, and not the CPU time that a network gets.

Each cell has three seeds of 25 or 30 s on a quiet machine's disk, which several of the networks shared. `game` uses `scenarios/game.toml`, and `mixed` the preset `hostile`.

## Before the other changes

| p99 (ms) | The default | Shorter | 20 ms, stretched only by the measured voting time |
|---|---|---|---|
| `mixed`, 4 cores; 30 and 18 ms | 119, 126, 135 | 124, 151, 216 | |
| `game`, 2 cores; 60 ms | 270, 319, 333 | | 292, 368, 376 |
| `mixed`, one core; 120 and 70 ms | 474, 585, 689 | 569, 641, 666 | 569, 576, 592 |
| `game`, one core; 120 and 80 ms | 689, 914, 1,276 | 546, 752, 1,407 | 720, 910, 1,359 |

The last column drops the count of cores, and leaves the interval to the leader's pacer and the producer's probes. It reaches the same rate of blocks on one core, so the interval does follow the CPU time.
But it gets there by being late, and each probe costs as much as a block: 60 to 73 ms of CPU time per block with `game`, against 51 to 60. So the count of cores stays as the starting point.
The guess that it was the cause for [32 networks](many-networks.md) was wrong too.

## With staggered checks and learners

| Case | Interval (ms) | p99 (ms) | p50 (ms) | Cores | Validators' CPU per block (ms) |
|---|---|---|---|---|---|
| `mixed`, 4 cores, without those two changes | 20 | 118, 121, 149 | 46 | 2.02 to 2.22 | 34 to 38 |
| `mixed`, 4 cores | 20 | 80, 93, 99 | 43 | 1.79 to 2.03 | 28 to 32 |
| | 25 | 72, 113, 119 | 50 | 1.52 to 1.60 | 29 to 31 |
| `game` with readers, 4 cores, without them | 30 | 120, 131, 133 | 65 | 2.12 to 2.31 | 48 to 53 |
| `game` with readers, 4 cores | 30 | 117, 171, 176 | 64 | 1.95 to 2.07 | 43 to 45 |
| | 22 | 86, 106, 135 | 54 | 2.32 to 2.39 | 39 to 40 |
| `game`, 2 cores, without them | 60 | 253, 372, 384 | 124 | 1.01 to 1.08 | 43 to 47 |
| `game`, 2 cores | 60 | 167, 217, 366 | 123 | 0.94 to 1.04 | 36 to 42 |
| | 42 | 207, 350, 468 | 101 | 1.19 to 1.30 | 36 to 42 |
| `mixed`, one core, without them | 120 | 408, 521, 560 | 238 | 0.56 to 0.65 | 43 to 51 |
| `mixed`, one core | 120 | 291, 411, 498 | 229 | 0.55 to 0.64 | 40 to 48 |
| | 95 | 268, 318, 427 | 189 | 0.62 to 0.72 | 37 to 45 |
| | 75 | 223, 462, 547 | 160 | 0.70 to 0.82 | 35 to 44 |
| `game`, one core, without them | 120 | 535, 600, 864 | 253 | 0.69 to 0.73 | 51 to 56 |
| `game`, one core | 120 | 420, 644, 786 | 250 | 0.65 to 0.71 | 45 to 50 |
| | 95 | 667, 773, 800 | 225 | 0.70 to 0.82 | 42 to 51 |
| | 75 | 561, 644, 845 | 203 | 0.77 to 0.88 | 41 to 53 |

## The first attempt

On 4 cores the shorter interval now lowers the p99, at a fifth more CPU time. On one core it lowers only the p50: the longest gaps are 430 to 860 ms with `game` at every interval, and they set the p99.
At 80 ms, the simulator's tests of the end of a beacon outage on one core also failed, with a p99 of 1.2 to 2 s.

The candidate gave the validators 46% of the cores, less 0.185 cores for the gateway, and at least 20 ms. For 100 validators that is 20, 45 and 120 ms on 4, 2 and 1 cores.
It was reverted with the staggered checks and the learners, because fault tests of the simulator failed with them:

| Build | Failing test | Figure | Bound |
|---|---|---|---|
| Without the changes | None. `five_producers_keep_the_p99_bound_against_raise_deadlines` has a p99 of 0.99 s in seed 1. | | 1 s |
| Staggered checks; with learners | That test | 1.05 s; 1.03 s | 1 s |
| Both, and 20 ms | That test, `bursts_behind_two_probes_keep_the_bounds`, `burst_before_a_leader_stops_keeps_the_bounds` | 1.24, 1.26, 1.07 s | 1 s |
| | `five_producers_keep_the_bounds`, `invalid_first_votes_do_not_depose_a_leader` | 19 of 34 honest leaders deposed; one in 2 of 16 cases | |
| | `network_without_a_quorum_is_nearly_idle`; all are checks of beacon entries | 12 pairings a second, and 7 at 30 ms | 10 |

The p99 failures have one cause, which the changes only expose. A forged certificate from any validator costs each honest one a pairing check at once. Forgeries behind a probe slow it, the base timeout rises to 370 to 400 ms,
and a hostile leader uses three times that. Skipping the certificates in timeouts while a view works would probably pass the test, but sync info, status replies and proposals carry certificates too, so it would only evade this one behavior.

## Decision

[Postponed checks](postponed-checks.md) removed that cause, and a block has since become cheaper. `game` for 45 or 50 s, in two groups of three seeds with different builds:

| Cores | Interval (ms) | p99 (ms) | p50 (ms) | Cores used | Leader turns |
|---|---|---|---|---|---|
| 1 | 55 | 209, 217, 361; 144, 207, 291 | 105 to 118 | 0.59 to 0.76 | 15 to 23 |
| | 65 | 221, 225, 319 | 122 to 128 | 0.55 to 0.63 | 16 to 22 |
| | 70; 75 | 191, 285, 315; 274, 284, 303 | 135 to 141 | 0.51 to 0.66 | 11 to 19 |
| | 120, without learners, 30 s, two seeds | 350, 507 | 222 to 241 | 0.58 to 0.60 | 6 to 7 |
| 2 | 35; 30 | 128, 153, 160; 120, 149, 172 | 59 to 72 | 0.89 to 1.05 | 26 to 41 |

On that Xeon, 55 ms is best on one core. On a slower EPYC machine, where a block took 43 to 69 ms of CPU time, one core had a p99 of 734 to 1,713 ms at 45 ms, 716 to 1,342 at 65 and 622 to 697 at 90.

**So the network gets 59% of the cores, less 0.19 for the gateway, at a nominal 330 µs per validator and block, and at least 20 ms.** For 100 validators that is 82, 33 and 20 ms on 1, 2 and 4 cores.
An epoch keeps its 64 blocks, so a run has 1.5 to 1.8 times as many epochs as before.

At 20 ms, these tests of the simulator failed, and were fixed in the product or the model:

| Test | Cause | Change |
|---|---|---|
| `network_without_a_quorum_is_nearly_idle` | The producer kept previewing beacon rounds that no block could carry. | After a preview without a quorum's replies, the next waits for a commit. |
| `invalid_first_votes_do_not_depose_a_leader` | A bisection takes two checks per share in a run of 16 invalid ones. It deposed 12 of 23 honest leaders. | Runs are checked one by one, and none is deposed. Invalid shares that are spread evenly still cost a full search. |
| `silent_leaders_after_a_raised_allowance_keep_the_bounds` and one more | Ignored messages behind each probe kept the base timeout at 115 to 155 ms, and four silent leaders in a row gave a p99 of 1.29 s. The first guess was the allowance, but halving it gave 1.26 s. | The part of a probe's time that such a burst explains counts half. In all networks, that deposed leaders on slow links of 4 validators, so it grows with their count. |
| `five_producers_keep_the_bounds`, two tests of bursts and restarts, and two of a beacon outage on one core | The model's block cost 1.7 to 2.2 times the real one, and its leader had no priority. | [A new calibration](simulator-cpu-model.md#the-second-calibration) |

## Results

Runs of 45 s with seeds 1 to 3 on the Xeon, whose other cores and disk were running tests. The new build also has the day's other changes, and the builds did not alternate.

| Case | Interval (ms) | p99 (ms) | p99.9 (ms) | p50 (ms) | Cores | Leader turns |
|---|---|---|---|---|---|---|
| `game`, one core, before | 120 | 475, 443, 380 | 486 to 592 | 232 to 238 | 0.63 | 9 to 11 |
| `game`, one core | 82 | 223, 223, 225 | 262 to 306 | 154 to 156 | 0.59 | 10 to 12 |
| `game`, 2 cores, before | 60 | 224, 215, 215 | 247 to 490 | 115 to 119 | 0.93 | 15 to 19 |
| `game`, 2 cores | 33 | 104, 104, 110 | 126 to 134 | 67 | 1.01 | 26 to 32 |
| `game` with readers, 4 cores | 20 | 72, 88, 81 | 123 to 180 | 42 | 1.94 | 50 to 56 |
| `mixed`, one core | 82 | 257, 195, 220 | 272 to 407 | 148 | 0.50 | 9 to 12 |
| `mixed`, 2 cores | 33 | 132, 100, 134 | 123 to 468 | 64 | 0.90 | 25 to 34 |
| `mixed`, 4 cores | 20 | 192, 59, 79 | 132 to 463 | 39 | 1.30 | 45 to 56 |

`game` meets its goals here, and `mixed` misses them in five of nine runs. The run with 192 ms had a gap of 298 ms that was not traced; its median second had a p99 of 53 ms.

## What stands in the way

- **Two intervals and a round** are 45 ms on 4 cores, which leaves 15 ms of the goal for `mixed`. In a traced run with a p99 of 58 ms, 57% of the slowest 1% met a failed turn and 19% a change of epoch.
- **The round after a failed turn** can take three to six times the CPU time of an ordinary one, probably because voters that lack the new leader's parent fetch it and verify its certificate, all at once.
- **The interval follows the count of cores.** A fast core would run well at 55 ms, and a slow one needs 90. The pacer lengthens the interval for a slow round, but never shortens it.
- **Ignored messages** within the rate limits still raise the base timeout. `bursts_behind_two_probes_keep_the_bounds` exceeds its p99 of 1 s in 2 of 24 seeds, at 1.05 s.
