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
| `mixed`, 4 cores | **20** | 80, 93, 99 | 43 | 1.79 to 2.03 | 28 to 32 |
| | 25 | 72, 113, 119 | 50 | 1.52 to 1.60 | 29 to 31 |
| `game` with readers, 4 cores, without them | 30 | 120, 131, 133 | 65 | 2.12 to 2.31 | 48 to 53 |
| `game` with readers, 4 cores | 30 | 117, 171, 176 | 64 | 1.95 to 2.07 | 43 to 45 |
| | 22 | 86, 106, 135 | 54 | 2.32 to 2.39 | 39 to 40 |
| `game`, 2 cores, without them | 60 | 253, 372, 384 | 124 | 1.01 to 1.08 | 43 to 47 |
| `game`, 2 cores | 60 | 167, 217, 366 | 123 | 0.94 to 1.04 | 36 to 42 |
| | 42 | 207, 350, 468 | 101 | 1.19 to 1.30 | 36 to 42 |
| `mixed`, one core, without them | 120 | 408, 521, 560 | 238 | 0.56 to 0.65 | 43 to 51 |
| `mixed`, one core | **120** | 291, 411, 498 | 229 | 0.55 to 0.64 | 40 to 48 |
| | 95 | 268, 318, 427 | 189 | 0.62 to 0.72 | 37 to 45 |
| | 75 | 223, 462, 547 | 160 | 0.70 to 0.82 | 35 to 44 |
| `game`, one core, without them | 120 | 535, 600, 864 | 253 | 0.69 to 0.73 | 51 to 56 |
| `game`, one core | **120** | 420, 644, 786 | 250 | 0.65 to 0.71 | 45 to 50 |
| | 95 | 667, 773, 800 | 225 | 0.70 to 0.82 | 42 to 51 |
| | 75 | 561, 644, 845 | 203 | 0.77 to 0.88 | 41 to 53 |

## Decision

On 4 cores the shorter interval now lowers the p99, at a fifth more CPU time. On one core it lowers only the p50: the longest gaps are 430 to 860 ms with `game` at every interval, and they set the p99.
At 80 ms, the simulator's tests of the end of a beacon outage on one core also failed, with a p99 of 1.2 to 2 s.

So the validators get 46% of the cores, less 0.185 cores for the gateway. For 100 validators that is 20, 45 and 120 ms on 4, 2 and 1 cores. On 2 cores the gain is the p50; the p99 is within the noise.
