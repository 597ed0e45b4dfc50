# What fills a leader of 1,000 validators

## Questions that only separate machines answer

The simulator has no handshakes, no kernel and no supervisor, and on loopback a packet costs a tenth of what it does between machines.

| Question | Smallest fleet |
|---|---|
| Which functions and which messages fill a new leader's core, and what fills the controller's during `wildgate fault`? | 125, and 2 for the gateway and the generator |
| Do the changes below depose fewer honest leaders, and shorten the failed turns? | The same, with both builds alternately |
| Above 256 machines, these tunnels delay the first packet after 30 s without one. Does that slow the gateway's probes and handovers, and how long does `wildgate fault` take where it took 1.5 to 3.8 s? | 300 and 2 |
| Does the p99 meet 1 s, and does `wildgate fault` take under 1 s, on 500 machines? | 498 and 2 |
| Once 125 machines have shown a gain: does the p99 meet 1.5 s on 1,000 machines, with all records saved? | 998 and 2. **Refused:** at most 500 machines were available. |

The runs took 235 core-hours. All passed `bench`'s checks and saved every record. They have 1,000 validators, a third of them hostile (300 while fault commands are timed), 20,000 records/s and
`WILDGATE_DISABLE_AVX512=1`. "Before" is `c5d2634a`. The binaries also logged the gateway's views, and on 125 and 300 machines each input of a leader. [An earlier entry](where-the-time-goes-on-many-machines.md#method) has the method and the limits.

## Result on 498 machines

Both builds ran alternately on the same machines, for 60 s with the seeds 4, 5 and 6. "After" is `35e5f2d0`, which also has the other changes of its day.

| | Before | After | Goal |
|---|---|---|---|
| p99 (ms) | 1,245, 787, 1,311 | **571, 823, 1,233** | 1,000: **missed in one run of three** |
| Slowest record (ms) | 1,466, 1,320, 1,549 | 773, 1,234, 1,748 | |
| Turns; hostile ones | 13, 12, 13; 6, 3, 7 | 9, 10, 14; 3, 4, 6 | |
| Timeout certificates under load; for honest leaders | 6, 1, 6; none | 2, 2, 6; none | |
| 12 fault commands: the least, the median, the most (s) | 1.29, 1.77, 2.56 | **0.52, 0.66, 1.19** | 1: **missed by 3 of 12** |

**These runs do not show a gain in the p99 by themselves.** The beacon selects the leaders, so only seed 6 had nearly the same ones in both builds. The machines were also quiet, with 0.6% of steal time, so the earlier build did not repeat its 2,839 ms.
In seed 6, four hostile leaders failed in a row:

| Turn (ms) | `timeout_flood` | `censor` | `forge_records` | `equivocate` | Later, alone: `silent` |
|---|---|---|---|---|---|
| Before | 221 | 348 | 91 | 564 | 486 |
| After, in two runs | 171, 210 | **583, 796** | 148, 145 | 396, 387 | 335, 332 |

So a turn without a certificate is 150 ms shorter, and one that certifies or commits before it stalls is longer.

## The table

Seed 6 again, the worst, with timing lines: 15 turns, 8 of them hostile. Times are in ms.

| | 1,000 on 498 |
|---|---|
| **p50; p99** | **294; 1,472** |
| **The limit of the p99:** without faults; with a failed turn | **77; 149** |
| **A record:** the middle fifth; the slowest 1% | |
| Waiting for the seal, and sealing | 84; 74 |
| Waiting for the proposal | 8; **1,306** |
| First round of votes | 35; 142 |
| Waiting for the next proposal | 112; 0 |
| Second round of votes | 34; 78 |
| The leader's and the gateway's checks | 11; 39 |
| The slowest 1% met a failed turn | 100% |
| **A round:** half, 90% and the last of the honest voters, in the median block | 12, 15, 32 |
| The same in the p99 block | 83, 123, 316 |
| **A vote:** the first 90%; the last 10% | |
| Computing | 0.29; 0.33 |
| Sending | 0.04; 0.05 |
| On disk | 0.5; 1.4 |
| Waiting for a core | 0.5; 1.5 |
| Waiting for the leader's or the relay's send | **13.3; 21.3** |
| **The first receipt; the audit; the stop** | 8,340; 3,840; 930 |
| **A machine's core** is busy, in %: the mean; the controller's; the gateway's | 8; 35; 60 |
| An honest leader's: in its turn's first 0.6 s; later | **75 to 100;** 33 to 44 |

The machines mostly wait, and the last voters wait longest for their entry. The slowest records waited for the four hostile leaders.

## What fills a new leader

On 125 machines, before the changes. 667 votes had been cast 20 to 30 ms after a proposal, but the leader needed 85 to 100 ms per block. In its first 0.6 s its core was full: about 38% user time, 35% system time and 20% steal time.
It also did not run for 30 to 40 ms about every 100 ms, which looks like a limit of its host.

| In the first 0.6 s | Amount |
|---|---|
| Blocks, the first three without a pause | 5 or 6, with 6 MB of bundles, or up to 11 MB behind a backlog |
| Lists from relays | 79 per block, from 31 relays |
| Handshakes, with hostile validators that greet each leader | 81 |
| Requests for blocks | 15, but over 100 in one turn of 12, each on a new connection |
| Bundles for relays that were not connected | 12 |
| A search for invalid shares, in some turns | 20 to 60 ms of CPU time |

No item dominates. Of the ten honest leaders that two runs deposed under load, eight had committed. They ran out of slack 490 to 1,560 ms into their views, and each successor had the same work and a backlog.

## The changes

On 125 machines, alternately, with epochs of 16 blocks, 35 s and the seeds 1, 2 and 3. That build had the first version of the slack, and faster pairings.

| | Before | After |
|---|---|---|
| Turns | 22, 27, 31 | 21, 26, 28 |
| Timeout certificates; for honest leaders | 3, 10, 11; **1, 4, 1** | 3, 7, 8; **0, 0, 0** |
| A hostile leader's failed turn, the median (ms) | 375 | 345 |
| p99 (ms) | 830, 2,001, 1,118 | 854, 1,256, 1,115 |

The changes ran together. Each row has the count that only its change affects, over about 45 honest turns per build.

| Change | Before | After |
|---|---|---|
| A spare relay in each home group, dialed in advance: bundles without a connection, per turn | 12 | 0.2 |
| A proposal waits for its parent: requests for blocks per turn, the mean; the most | 27; 190 | 10; 39, about the floods' own |
| The first list leaves after `I / 8` instead of `I / 16`: lists per block | 79 | 65. The guess was 45. |
| `2 I` of slack with relays | | Not separated. The highest latency of a turn's first commits is 450 to 550 ms, where the deadline was about 480. |

**The slack comes in three parts.** At first all of it came with the first commit. On 300 machines `censor` and `withhold_certificate` then held their views for 836 and 973 ms, because a leader's first commit has its predecessor's batches.
Each of three commits now adds a third. `slow_leader` and `grind_schedule` compute the same deadline, and now also the later start of a view, which they had ignored.

**A backlog added up to 110 ms to a turn,** on top of the relays' delay. After a failed view, only the longer of the two now counts, and the first commit has that delay too. That costs 150 ms against a leader that certifies and then stalls.
One honest successor needed over 260 ms for that step, where about 220 had been allowed.

**The gateway mistook its launch for distance.** On 300 machines, equal failed turns took 355 ms in one run and 509 ms in another, with equal probes. The deadlines matched a round trip of about 27 ms instead of 2.3. With relays, most of a gateway's connections
carry nothing after their handshake, so the kernel's least sample was one from the launch's burst. Connections in use now limit the estimate. It was 2 to 4 ms in three runs on 498 machines, and 7 to 14 in the fourth. The earlier estimate was not logged.

**A wrong guess:** that idle tunnels slow the probes. With keepalive probes on the gateway's connections after 5 to 20 s, and after 50 to 200 s, a probe took 33 ms both times. The honest successors' first certificates took 195 against 268 ms, but that is
six turns each, in runs with different round trips. The shorter time stayed, for about 80 packets a second, and its gain is not proven.

## Fault commands

A command takes three exchanges with each machine. The size of the plan was not the main cost: on 125 machines the controller's user time was half of a command. It serialized the plan's 19 kB for each machine (18% of its profile), copied all
nodes' counters twice for each look at the network (18%), and parsed each URL again. It now compresses the plan once, to 3 kB, and the timeline takes no counters. Those two were not timed separately.

| Machines | Before (s) | After (s) |
|---|---|---|
| 125 | 0.50 to 1.09, median 0.68 | 0.23 to 0.57, median 0.34 |
| 300 | 1.5 to 3.8 with 0.5.0, on other machines | 0.51 to 0.78, with timing lines and a profiler |
| 498, with the supervisor at `opt-level = 2` too | 1.29 to 2.56, median 1.77 | 0.52 to 1.19, median 0.66 |

## What stands in the way

- **Hostile leaders in a row.** Each costs 0.15 to 0.8 s, so three miss the goal. A turn without a certificate takes 335 ms, and an honest leader's first certificate took up to 280 ms on 300 machines. The deadline cannot shrink until the turn's start is cheaper.
- **That start.** What remains are the handshakes, 55 to 65 lists per block, and shards, 30% of whose bytes are Merkle paths. Not built: accepting handshakes late, which would delay the requests that follow a hostile turn; paths that a bundle shares; and votes with their `y` coordinate.
- **The producer's time for handshakes** also applies with relays, after two leaders whose proposals reached no quorum, although no leader dials all validators before an epoch's ninth view. That is from reading, and was not measured.
- **The launch** still deposes honest leaders, before the first receipt: one in the three runs on 498 machines, and three before the changes.
- **A fault command is linear in the machines,** at 1.3 ms each. The slow ones may have met a collection of the trace, which asks all machines at once. 1,000 machines would need fewer exchanges, or a tree.
