# Where the time goes

The main job is `bench --scenario scenarios/game.toml --workload game` for 60 s: 100 validators, 33 of them hostile, and 20,000 records/s with the data on a disk.
It runs on one machine, so the "machines" below are the validators' processes. [Networks on many machines](where-the-time-goes-on-many-machines.md) have their own tables.

## Method

With `WILDGATE_LOG=debug`, each node logs the time, its thread's CPU time and its wait for a core at each step toward a message. `scripts/analyze_timing.py` joins those lines.
Time on disk is what remains of a step after the other two. The lines cost each vote about ten system calls, which the figures include. The script's p99 was within 3% of that of `bench`, which measures from outside.

The limit comes from a program whose 100 processes only receive a shard, write and fsync it, sign with the product's key and reply. It ran on the same cores a minute later.
A receipt needs two rounds of votes, and a record can just miss one, so the p99 is at least three rounds. A failed turn adds three more ([the argument](leader-change-cost.md#the-floor)).

## Before this work

One run of each case with seed 11, at the same time on one disk, on a 32-core Xeon virtual machine whose other cores were compiling. Times are in ms.

| | One core | 4 cores, with readers |
|---|---|---|
| **p50; p99** | **247; 494** | **61; 108** |
| The floor's round: CPU time; time to a quorum | 11.4; 10.6 | 10.7; 2.7 |
| The shortest round beside today's gateway and checks (0.33 cores; 0.55 of a budget of 2) | 17 | 7.4 |
| **The limit of the p99:** without faults; with a failed turn | **51; 102** | **22; 44** |
| The product's block: CPU time of the validators; interval | 46.9; 120 | 45.2; 30 |
| **A record:** the middle fifth; the slowest 1% | | |
| Waiting for the seal | 70; 82 | 15; 18 |
| Sealing | 9; 17 | 2; 3 |
| Waiting for the proposal | 9; **217** | 1; **54** |
| First round of votes | 35; 36 | 8; 11 |
| Waiting for the next proposal | 82; 97 | 21; 27 |
| Second round of votes | 33; 56 | 8; 14 |
| The leader's check, fsync and report | 4; 16 | 1; 3 |
| The gateway's check and index | 1; 4 | 1; 6 |
| The slowest 1% met: a failed turn; a slow leader; an epoch's end | 0; 100%; 0 | 69%; 29%; 2% |
| **A round:** half, 90% and the last of the honest voters, in the median block | 25, 31, 37 | 5.0, 7.1, 7.9 |
| The same in the p99 block | 141, 171, 198 | 11, 19, 29 |
| **A vote:** the first 90%; the last 10% | | |
| Computing | 0.17; 0.24 | 0.15; 0.16 |
| Sending | 0.02; 0.02 | 0.02; 0.02 |
| On disk | 0.21; 0.39 | 0.32; 0.32 |
| Waiting for a core | **24.5; 35.9** | **3.8; 6.8** |
| Waiting for the leader's send | 1.8; 4.0 | 0.7; 1.0 |
| **The launch:** half, 90% and the last of the honest validators have voted | 2,087, 2,196, 2,262 | 743, 752, 763 |
| The first receipt; the stop; the audit | 2,530; 320; 5,570 | 980; 120; 2,930 |

What it shows:

- **A typical record mostly waits for the block interval:** 63% of its time on one core, while the core is a third idle. That is coordination, and the interval is as long as it is only to leave room for bursts.
- **A round is bound by the CPU.** A voter waits for a core for 76 to 92% of its time, and the disk is 1 to 6%. The last voters are last because they were last in the run queue, and the tail is short.
  The slowest blocks are slow for every voter at once, by a factor of five on one core: all of them check signatures in the same block.
- **The votes are under half of the validators' CPU time:** 20 of 47 ms per block on one core. The leader takes 4 ms, and replies that hostile messages cause 2 ms. Another 14 ms is on the voting threads between
  messages, nearly half of it in pieces above 0.5 ms, which is the size of a pairing check; the rest includes the polls and the timing lines themselves. The other threads take 6 ms. With readers on 4 cores, the pieces above 0.5 ms take 7 ms and the other threads 10 ms.
- **The slowest 1% wait for a hostile leader's proposal.** On one core this run had no failed turn at all: two slow leaders stayed within their deadlines, and set the p99.

So the order of work is: deadlines that follow the measured round instead of the interval, no bursts of checks, less CPU time per block, and then a shorter interval.

## After learners, staggered checks, the round timeout and shorter intervals

Both builds ran in turn for 40 s on an otherwise idle EPYC virtual machine, with seeds 51 to 53 and the two cases side by side. The table has seed 53, in which the host withheld no CPU time.
The first row has all seeds; the host withheld 6 to 16 core-seconds from each of the other runs. The timing lines raise these figures above those of [the performance page](../docs/performance.md).

| | One core, before | One core, after | 4 cores, before | 4 cores, after |
|---|---|---|---|---|
| p99 of the three seeds | 1,512, 2,187, 637 | 809, 539, 376 | 273, 178, 151 | 243, 179, 134 |
| **p50; p99** | 249; 637 | **180; 376** | 68; 151 | **51; 134** |
| The floor's round with 69 voters, as the median of the series: CPU time; time to a quorum | | 10.2; 9.9 | | 12.7; 3.8 |
| **The limit of the p99,** counted as above: without faults; with a failed turn | | **44; 87** | | **25; 51** |
| The product's block: CPU time of the validators; interval | 54.5; 120 | 44.0; 82 | 57.3; 30 | 44.7; 20 |
| **A record:** the middle fifth; the slowest 1% | | | | |
| Waiting for the seal | 67; 68 | 45; 66 | 16; 18 | 12; 14 |
| Sealing | 7; 7 | 5; 8 | 2; 3 | 1; 2 |
| Waiting for the proposal | 6; 382 | 5; **112** | 3; 109 | 2; **90** |
| First round of votes | 42; 118 | 35; **82** | 13; 33 | 10; 16 |
| Waiting for the next proposal | 75; 12 | 45; 19 | 16; 2 | 9; 10 |
| Second round of votes | 41; 112 | 34; **90** | 12; 19 | 10; 21 |
| The leader's report and the gateway's check | 7; 41 | 6; 21 | 4; 10 | 4; 10 |
| The slowest 1% met: a failed turn; a slow leader; voters' checks or a probe | 85%; 0; 15% | 56%; 0; 44% | 87%; 11%; 2% | 68%; 23%; 0 |
| **A round:** half, 90% and the last of the honest voters, in the median block | 32, 40, 46 | 25, 30, 39 | 7.1, 11.4, 12.9 | 5.4, 8.6, 9.7 |
| The same in the p99 block | 214, 263, 318 | 132, 179, 385 | 34, 54, 75 | 15, 30, 46 |
| **A vote** of the first 90%: computing; sending; on disk | 0.26; 0.03; 0.21 | 0.22; 0.03; 0.24 | 0.22; 0.03; 0.27 | 0.20; 0.03; 0.31 |
| Waiting for a core; for the leader's send | 35.2; 2.9 | 25.1; 1.7 | 6.0; 1.3 | 4.4; 1.0 |
| The last 10% waited for a core | 50.1 | 39.0 | 12.1 | 8.7 |
| **The launch:** half, 90% and the last have voted | 2,124, 2,750, 2,765 | 1,594, 2,647, 2,699 | 573, 648, 655 | 524, 581, 635 |

### What stood in the way then

The p99 is 4.3 times its limit on one core, and 2.6 times on four.

- **A block costs four times the floor on this machine, and the votes are only 18 of its 44 ms.** The same build takes 26 to 28 ms on the Xeon, where the one-core p99 is 230 to 280 ms and [the changes were tuned](cost-of-a-vote.md).
  The other 26 ms have not been profiled on the EPYC. That comes first.
- **At that cost one core is 82% busy, so every burst queues.** The p99 block takes five to ten times the median one, and both rounds of the slowest records take over twice their usual time.
  In seed 51 no turn failed, and voters' signature checks were in all of the slowest 1%. Which checks those are is not known; the end of the beacon's outage does not fall into these runs.
- **On 4 cores, hostile turns are 91% of the slowest 1%,** which wait 90 ms for a proposal. The round timeout has no effect at this interval, since the base timeout is at its minimum.

## Release 0.5.0

The gap between the two machines was not the cache: [this EPYC has no AVX-512](scalar-curve.md). Since the last table, [the scalar curve code](scalar-curve.md), [the checks after an outage](bursts-on-a-slow-core.md),
[the probes](probes-in-timely-rounds.md), [the validators' overheads](block-overheads.md) and [the gateway's wake-ups](wakeup-coalescing.md) have changed.
This is one run of 60 s with seed 84 on an otherwise idle EPYC, with the two cases side by side. The limits are those of the last table, since the floor was not run again.

| | One core | 4 cores, with readers |
|---|---|---|
| **p50; p99** | **171; 302** | **45; 82** |
| **The limit of the p99:** without faults; with a failed turn | **44; 87** | **25; 51** |
| The product's block: CPU time of the validators, with the timing lines; interval | 43.7; 82 | 41.1; 20 |
| **A record:** the middle fifth; the slowest 1% | | |
| Waiting for the seal | 42; 48 | 11; 12 |
| Sealing | 4; 7 | 1; 2 |
| Waiting for the proposal | 4; **123** | 2; **37** |
| First round of votes | 35; **82** | 9; **24** |
| Waiting for the next proposal | 45; 16 | 10; 1 |
| Second round of votes | 35; **75** | 9; 16 |
| The leader's report and the gateway's check | 5; 14 | 3; 7 |
| The slowest 1% met: a failed turn; a slow leader; voters' checks or a probe; an epoch's end | 40%; 0; 40%; 20% | 72%; 10%; 10%; 8% |
| **A round:** half, 90% and the last of the honest voters, in the median block | 25, 31, 39 | 4.9, 7.2, 8.1 |
| The same in the p99 block | 67, 133, 346 | 12, 22, 31 |
| **A vote** of the first 90%: computing; sending; on disk | 0.19; 0.03; 0.28 | 0.17; 0.03; 0.40 |
| Waiting for a core; for the leader's send | 22.5; 1.5 | 3.6; 0.9 |
| The last 10% waited for a core | 34.7 | 7.0 |
| **The launch:** half, 90% and the last have voted | 1,308, 1,674, 1,702 | 724, 763, 771 |

The validators' CPU time per block on one core, in three alternating runs without timing lines, was 55, 55 and 72 ms for 0.4.0, and 39, 39 and 45 ms for 0.5.0.
An earlier series on another such machine had 43, 49 and 41 ms before these changes, and 40, 41 and 40 ms before the scalar curve code. So that code's estimated 3.5 ms are not confirmed: the machines differ by as much.

### What stands in the way

In this run the p99 is 3.5 times its limit on one core, and 1.6 times on four. Runs with other seeds reach 1,099 and 207 ms.

- **A voter waits for a core for 92% of a round on one core, and 71% on four.** A block still costs four times the floor. Without AVX-512, signatures and pairings are a third of it, and their multiplications are near the
  processor's limit. So only fewer checks or fewer votes would gain much.
- **One core has too little reserve.** At 75% busy the p99 was 320 and 328 ms, and at 83% it was 1,099 ms. [Three pacers that follow the measured round](bursts-on-a-slow-core.md) were worse than the fixed interval.
- **On 4 cores, failed turns are 72% of the slowest 1%.** The best windows of 5 s have a p99 of about 60 ms. [A probe that waits for a measured round](probes-in-timely-rounds.md) gained in the simulator, and is not finished.
- **Three behaviors cost more than in 0.4.0:** `hide_block`, `split_views` and `invalid_signatures`. The cause of the difference is not measured.
- **32 networks on one disk did not improve,** and the worst of them got worse. [The disk's flushes](many-networks.md#the-disk) are the known limit.

## After the fixes of losses and wrong answers

One run of 60 s with seed 84 and the two cases side by side, on a 32-core EPYC virtual machine whose other cores were compiling. The build is `c5d2634a`, with `WILDGATE_DISABLE_AVX512` set.

| | One core | 4 cores, with readers |
|---|---|---|
| **p50; p99** | **183; 1,302** | **49; 98** |
| The product's block: CPU time of the validators, with the timing lines; interval | 46.7; 82 | 40.2; 20 |
| Cores used; of which the gateway | 0.79; 0.20 | 2.53; 0.39 |
| Leader turns; timeout certificates | 18; 7 | 61; 13 |
| **A record:** the middle fifth; the slowest 1% | | |
| Waiting for the seal | 53; 100 | 11; 14 |
| Sealing | 4; 30 | 1; 2 |
| Waiting for the proposal | 3; **1,147** | 2; **36** |
| First round of votes | 30; 94 | 9; **26** |
| Waiting for the next proposal | 51; 0 | 10; 9 |
| Second round of votes | 30; 73 | 9; 22 |
| The leader's report and the gateway's check | 5; 17 | 3; 11 |
| The slowest 1% met: a failed turn; a slow leader; voters' checks; an epoch's end | 100%; 0; 0; 0 | 69%; 13%; 15%; 3% |
| **A round:** half, 90% and the last of the honest voters, in the median block | 21, 26, 34 | 5.0, 7.7, 8.5 |
| The same in the p99 block | 112, 257, 535 | 15, 24, 34 |
| **A vote** of the first 90%: computing; sending; on disk | 0.19; 0.03; 0.37 | 0.17; 0.03; 0.42 |
| Waiting for a core; for the leader's send | 22.5; 2.1 | 3.7; 0.9 |
| The last 10% waited for a core | 38.0 | 7.5 |
| **The launch:** half, 90% and the last have voted | 1,530, 5,716, 7,201 | 430, 525, 537 |

On one core, the windows of 5 s had a p99 of 489, 459, 601, 205, 208, 210, 211, 233, 431, 1,754, 1,337 and 420 ms. The beacon was down from 15 to 45 s.
Without timing lines, `game` with seed 85 had a p99 of 356 ms at 37.9 ms per block, and `mixed` with seed 86 had 256 ms at 33.0 ms.

So the order of work is:

- **The tail on one core:** the end of the beacon's outage, which also meets the first sealing, and the failed turns that follow such a burst.
- **The tail on 4 cores:** failed turns, and the voters' checks after them.
- **The typical record** waits for the interval for over half of its time, and voters wait for a core for 90% of theirs. Only less CPU time per block, in the validators and the gateway, shortens both.

## After the offloaded fsyncs and the cheaper checks

0.5.0 (`32db6a31`) and `2b2aa102` ran in turn on a 32-core EPYC virtual machine without AVX-512. [The performance page](../docs/performance.md) had the method, the goals and all runs without timing lines, which are in its version of `94c7774e`.
This table is one run of each build for 60 s with seed 84. The two cases ran side by side, with three other networks on the same disk. The floor was not run again.

| | One core, before | One core, after | 4 cores with readers, before | 4 cores with readers, after |
|---|---|---|---|---|
| **p50; p99,** by `bench` | 171; 451 | **165; 233** | 49; 98 | **48; 81** |
| The same by the timing lines | 165; 411 | 159; 228 | 45; 89 | 44; 76 |
| **The limit of the p99:** without faults; with a failed turn | | **44; 87** | | **25; 51** |
| The validators' CPU time per block, with the timing lines | 41.7 | 35.8 | 41.0 | 37.4 |
| Cores used | 0.76 | 0.69 | 2.58 | 2.40 |
| Leader turns; timeout certificates | 15; 3 | 14; 2 | 61; 13 | 63; 14 |
| **A record:** the middle fifth; the slowest 1% | | | | |
| Waiting for the seal | 42; 48 | 41; 49 | 11; 13 | 11; 12 |
| Sealing | 4; 12 | 4; 9 | 1; 1 | 1; 1 |
| Waiting for the proposal | 4; 166 | 3; **74** | 2; 37 | 2; **32** |
| First round of votes | 31; 126 | 28; 48 | 9; 23 | 9; 14 |
| Waiting for the next proposal | 49; 2 | 52; 20 | 10; 12 | 10; 5 |
| Second round of votes | 30; 107 | 27; 40 | 9; 20 | 9; 14 |
| The leader's report and the gateway's check | 5; 11 | 4; 10 | 3; 14 | 3; 8 |
| The slowest 1% met: a failed turn; a slow leader; voters' checks or a probe; an epoch's end (%) | 35; 0; 64; 1 | 29; 27; 8; 34 | 78; 0; 17; 1 | 44; 30; 14; 8 |
| **A round:** half, 90% and the last of the honest voters, in the median block | 22, 26, 33 | 18, 23, 27 | 5.2, 7.7, 8.7 | 4.8, 7.1, 8.4 |
| The same in the p99 block | 72, 111, 535 | 47, 95, 144 | 12, 21, 33 | 10, 19, 27 |
| **A vote** of the first 90%: computing; sending; on disk | 0.18; 0.03; 0.57 | 0.16; 0.03; 1.13 | 0.17; 0.03; 0.68 | 0.15; 0.03; 1.40 |
| Waiting for a core; for the leader's send | 20.0; 1.3 | 16.4; 1.1 | 3.5; 0.9 | 2.4; 0.9 |
| The last 10% waited for a core | 30.7 | 25.4 | 7.0 | 5.3 |
| **The launch:** half, 90% and the last have voted | 1,629, 4,348, 5,913 | 1,510, 1,776, 1,777 | 499, 514, 522 | 526, 650, 1,113 |

Many changes were tuned on seed 84, and its run on one core gains more than most new seeds do. With those, the median p99 of the four main cases fell by 8 to 15%. It was lower in 15 of 18 pairs, though in three of them by only 1 to 4%.
The validators' CPU time per block fell in every pair, by 8 to 15% in a case's mean. The p50 fell by 4% at most, and the turns are as many as before.

### Each change's own gain

The series above has all changes and the fixes of losses and wrong answers together, so it does not show the fixes' own cost. These figures are from each change's entry, mostly on busy machines, and do not add up.

| Change | Own gain |
|---|---|
| [Fsyncs in the kernel's workers](fsync-offload.md) | 32 networks: a median p99 of 2.6 s instead of 9.1 on a busy host. With the other changes on a quiet one, 1.5 to 1.7 s instead of 2.6 to 2.8. |
| [BN254 with AVX2](curve-in-doubles.md) | In a loop, a certificate's check takes 362 µs instead of 560. In a network the leader's check takes 9 to 26% less, and a vote's gain is within the noise. |
| [Fewer scheduled commit checks](cpu-by-cause.md) | Together with AVX2, those checks take about 60% less on one core, and a healthy block 0 to 10% less. |
| [Fewer checks after a hostile turn](checks-after-hostile-turns.md) | `invalid_signatures`: a p99 of 77 to 125 ms instead of 206 to 314 with the first commit, and 91 to 167 with all. `hide_block`: 74 to 102 instead of 88 to 150, which the new seeds do not confirm. None for `split_views`. |
| [Delayed probes](delayed-probes.md) | An honest successor's first commit on one core takes 134 ms instead of 194. The p99 fell by a fifth in the simulator, and showed no gain with real processes. |
| [Hints for the beacon's checks](beacon-hints.md) | A round's check takes 435 µs instead of 814, and the checks after an outage 5.5% of one core instead of 7.8. |
| [Staggered seals and a paced backlog](background-bursts.md) | At most 8 to 15 validators seal in one second, instead of 11 to 36. The simulated p99 after an outage is 332 ms instead of 394. |
| [The gateway and the supervisor](outside-the-votes.md) | About 0.03 cores less, of 0.35. No change in the p99 could be shown. |

### Where the new build is worse

- **With 32 networks, honest leaders are deposed in 184 of 641 turns,** against 12 of 264. The cause is not isolated. They are also half of the additional turns, so the doubled count overstates how much more is tested.
- **More work runs outside the pinned cores.** Three networks' cores are 0.26 to 0.33 cores less busy, and the unused ones 0.16 more. For five networks it is 1.0 and 0.33. The generators' cores were not sampled, so that is a lower bound.
  It was not profiled, and no machine with a single core was timed. There the saving would be smaller.
- **A vote's time on disk has doubled,** to 1.1 and 1.4 ms. It now includes the time until a kernel worker has run.
- **Most networks take 5 to 10 MiB more.**
- **A validator's stream catches up at half the rate:** about 200,000 records/s instead of 430,000, with 4 validators on one core. The core is mostly idle meanwhile, and the gap disappears under `perf record`. The cause was [a rate limit](bugs/throttled-stream-of-small-network.md), which is fixed.
- **Single runs:** `game-1-core` had 270 ms instead of 240, and `game-readers` 90 instead of 85, both with more failed turns. `hide_block` had 190 ms instead of 163, which is its median, `combined` 211 instead of 193, and `split_views` 4 to 5% more in two runs.
  The last voter of the launch on 4 cores took twice as long.

### What stands in the way of each goal

- **One core, 200 ms: 214 and 234 ms.** The interval is still 82 ms, so the p50 is about 160 ms, and a typical record waits for a seal or the next proposal for 58% of its time. Even the two runs with a single failed turn had 209 and 218 ms.
  [A shorter interval](delayed-probes.md#the-block-interval) raised the p99 without AVX-512, although it has not been tried with all of these savings. A block still costs three times the floor, and a voter waits for the core for 87% of a round.
  The run with 310 ms had six failed turns, [each of which takes 130 ms and its successor as long again](delayed-probes.md#what-stands-in-the-way) in the simulator.
- **4 cores, 60 ms on 2 cores: 67 and 73 ms, on 1.5 and 2.1.** A failed turn or a slow leader is in 74% of the slowest 1%, which wait 32 ms for a proposal, on top of a p50 of 44 ms.
  An interval of 17 ms [gains a seventh in the simulator](delayed-probes.md#the-block-interval), but takes 13% more CPU time and needs shorter deadlines.
- **The slowest request, 250 ms: 160 ms with `game`, and 406 ms with `combined`.** 0.5.0 also met it with `game`, and the outside client that had seen 0.6 to 0.8 s was not run again.
  The slow run of `combined` had 13 failed turns in 20 s and the other two had 6, with 146 and 172 ms. It was not traced, so consecutive failed turns are only the likely cause.
- **32 networks, 600 ms: 1.5 to 2.2 s.** The p50 alone is 0.65 to 0.83 s, while the networks' processes use 21 of the 32 cores. [The disk does 18,000 fsyncs a second](fsync-offload.md#what-stands-in-the-way), which is 5.4 blocks
  for each network, and a receipt takes over three blocks. So the goal needs fewer fsyncs per block or a faster disk.
- **`hide_block` and `split_views`, better than both releases: no gain in the p99,** although they use 10 to 22% less CPU time. Their runs have 5 to 17 failed turns in 20 s. After a hidden block the successor
  [needs 55 to 75 ms](checks-after-hostile-turns.md#what-stands-in-the-way), and a turn of `split_views` uses the whole deadline of 107 ms.

### Checks after the last change to consensus

The timed build precedes `be3a2a48`, which bounds three of the new waits and charges a sync response's further blocks. With that commit, 100,000 simulator seeds from 11,000,000 pass.
The history check with seed 20273 passed eight profiles. One failure was [a wrong refusal](bugs/timely-retry-gets-422-after-a-wait.md), and the other
[a wait of the check itself](history-check.md#a-wait-that-a-silent-validator-could-not-end). Both profiles pass with their seeds after those fixes.
