# Where the time goes on many machines

## Questions that only separate machines answer

Loopback hosts count as one machine, so they open no mesh above 200 validators, pay nothing per packet, and lose no unsynced write.

| Question | Smallest fleet |
|---|---|
| Does a network that was started with `join` lose nothing, and stall under 1 s, when a machine loses power, is cut off or is replaced? | 10, and 2 for the gateway and the generator |
| Why did 1,000 validators not start on 125 machines, and where does a block's time go there? | 125 and 2 |
| What sets the p99 of 100 validators with a core each? | 100 and 2 |
| Do 20 networks share one Nomad cluster? | 100 and 1 |
| Why are honest leaders of 1,000 deposed when a packet costs their own core, and do ordered moves prevent it? On 5 cores of one machine, 1 of 5 failed turns was honest, against 5 of 9 there. | 125 and 2 |
| Why do half of 20 networks miss 500 ms, on machines of unequal speed? | 100, and 21 for the generators and the server |
| Does the history check pass with relays when unsynced writes are lost? | 10 and 2 |
| Once 125 machines meet their goal: do the launch, the controller and the relays cope with 1,000 separate machines? | 998 and 2. Only 500 were available, so 498 and 2, once: `6dc8e72a`, the new seed 4, 60 s |

The runs for the first four took 119 core-hours. No run lost a record or gave a wrong answer.

## Method

[The docs](../docs/performance-machines.md) have the machines, the commands and every final run. The tables come from `scripts/analyze_timing.py`, after each machine's log was shifted by its clock's offset.
That offset was up to 50 ms, and was taken from the fastest of 40 UDP round trips, so it is right within about 1 ms. Each machine also sampled `/proc` every second, and timed a fixed loop: the slowest took 2.2 to 2.8 times as long as the fastest.

**The limit.** A packet costs a machine about 70 µs here, in the kernel, the tunnel and the hypervisor. A round among 100 needs 67 packets each way at the leader, a round trip of 2.3 ms and an fsync: 12 ms.
Among 1,000, a program that only forwards through 32 relays took 24 ms on such machines. The p99 is at least three rounds and two round trips, and a failed turn adds three rounds.

## The table

A third of the validators are hostile, at 20,000 records/s. The build is `dd961bec`, and the run with 1,000 is the worst of three seeds. Times are in ms.

| | 100 on 100 machines | 1,000 on 125 |
|---|---|---|
| **p50; p99** | **141; 190** | **313; 1,734** |
| **The limit of the p99:** without faults; with a failed turn | **41; 77** | **77; 149** |
| Block interval | 70 (now 50) | 150 |
| **A record:** the middle fifth; the slowest 1% | | |
| Waiting for the seal, and sealing | 36; 40 | 87; 71 |
| Waiting for the proposal | 3; **71** | 7; **1,305** |
| First round of votes | 19; 20 | 43; 25 |
| Waiting for the next proposal | 51; 34 | 104; 223 |
| Second round of votes | 18; 27 | 42; 155 |
| The leader's and the gateway's checks | 8; 9 | 20; 100 |
| The slowest 1% met a failed turn | 29% | 100% |
| **A round:** half, 90% and the last of the honest voters, in the median block | 5, 8, 12 | 15, 23, 51 |
| The same in the p99 block | 15, 23, 48 | 68, 156, 1,038 |
| **A vote:** the first 90%; the last 10% | | |
| Computing | 0.29; 0.33 | 0.29; 0.37 |
| Sending | 0.04; 0.05 | 0.04; 0.05 |
| On disk | 0.50; 1.08 | 0.63; 1.58 |
| Waiting for a core | 0.17; 0.41 | 2.2; 7.1 |
| Waiting for the leader's or the relay's send | **4.8; 8.8** | **15.1; 33.7** |
| **The launch:** half, 90% and the last of the machines | | |
| Joined | 120, 200, 240 | 220, 290, 320 |
| Supervisor started | 350, 380, 850 | 970, 1,030, 2,210 |
| Plan of faults received | 770, 770, 780 | 1,920, 2,020, 2,020 |
| All its validators active | 900, 930, 970 | 2,080, 2,190, 2,240 |
| First vote, of the honest validators | 880, 930, 1,070 | 2,710, 2,810, 3,260 |
| The gateway accepts writes; the first receipt | 1,020; 1,720 | 4,480; 5,390 |
| **The audit** | 1,150 | 3,700 |
| **The stop,** from the first machine's: half, 90%, the last | 10, 20, 160 | 100, 350, 580 |
| **A machine's core** is busy, in %: in the launch; under load | 14; 8 | 42; 17 |
| The leader's; the controller's; the gateway's | 37; 25; 68 | 56; 36; 55 to 104 |
| Waiting for the disk, under load | 0.4 | 0.5 |
| **The test network:** the tunnel's process and steal time, in % of the busy time of the mean machine; of the leader's; in the launch | 36; 38; 35 | 31; 29; 35 |
| Its round trips in the p50 | 9 | 14 |

The tunnel's share of the kernel's time is not separated, so the last but one row is a lower bound. An idle machine with its sampler is 4 to 5% busy.

- **Machines mostly wait.** A typical record spends 60% of its time waiting for the block interval. A voter spends 83% of a round waiting for the sender's one core to reach it.
- **The last voters are last in the sender's order,** and among 1,000 also behind the seven other validators of their machine.
- **The last machine of a launch is the controller,** which starts last on purpose. That costs 0.5 and 0.8 s. Among 1,000, five leaders then failed in a row, at least three of them hostile. Readiness follows the gateway by a heartbeat.
- **The audit is bound by the machine that runs it,** which uses 2 of its 4 cores and receives 13,000 packets a second. The others are 16% busy.

## What failed, and each fix by itself

| Symptom | Cause | Before | After |
|---|---|---|---|
| 1,000 validators on 125 machines did not start | The mesh. With 8,000 handshakes on its core, the controller took 7 s to hand out the plan and lost its role. 264 validators then counted as late, and fell into the next row. Now only up to 200 validators open a mesh. | Not ready after 130 s | 8.2 s |
| They did not resume after a power loss on all | A restarted validator repeated its 999 status requests every 400 ms, and a machine needs longer than that to send them. The interval became 2 s, and [later](relays.md) 4 s. | No receipt after 45 s | A gap of 17 s |
| Every reboot cost 11 s | [The lease](lock-domains.md#reboots) | 11.3 to 11.8 s | 0.1 to 2.1 s |
| One `join` in ten failed after a power loss | These kernels' ephemeral ports start at 16384, and a connection had taken a port of the machine's range. | | None in 26 restarts |
| The controller opened 100 connections a second | It collected the trace without its links' connections. | Its process: 19% of a core | 14% |

The mesh alone did not explain the failed launch: the machines stayed 70% busy long after the last handshake, and 229 late validators never became active.
Restoring the 400 ms on one running network then reproduced it without a mesh.

## The star against relays

1,000 validators on 125 machines. Each cell is one run of 30 to 60 s, on four different sets of machines, so only large differences count. [The relays' entry](relays.md) has the changes.

| Build | Interval | p50 | p99 | With epochs of 16 blocks: p99; honest leaders deposed |
|---|---|---|---|---|
| Star | 250 | 1,583 | 19,350 | |
| First relays | 250 | 475 | 4,325 | |
| The same | 150 | 310, 325 | 620, 1,041, about 2,000 | 2,094; 4 |
| The same | 100 | 253 | 1,488 | |
| Relays with fixed groups | 150 | 301 | 936 | 1,365; 12 |
| And sampled sync info | 150 | 305, 313, 305 | 461, 1,734, 832 | 1,833; 7 |

In the star, the leader's machine was full: 18% the validator, 24% the tunnel, 33% steal time. A broadcast took 17 ms of the validator's CPU time, but 120 to 250 ms. After a change of leader it never caught up.
So relays and 150 ms are the default where each machine has fewer validators than a relay has members. That bound is a guess: only 8 per machine was run.

With 100 validators and a one-core gateway, relays had a p99 of 233 against 282 ms, and at an interval of 45 ms 291 against 712. Those are single runs on noisy machines, and relays cost a third more CPU time, so the star stays.

## The interval for 100 validators

| Interval | p50 | p99 | Honest leaders deposed |
|---|---|---|---|
| 70 | 141, 138, 143 | 190, 178, 236 | 0, 0, 1 |
| **50** | 106, 107, 107 | 155, 171, 154 | 1, 1, 1 |
| 70, on 10 machines | 138, 137, 139 | 179, 182, 306 | 0, 0, 0 |
| 50, on 10 machines | 107 | 160 | 2 |

An hour earlier, with the old deadlines and a gateway's machine that had over two cores of steal time, 40 and 25 ms gave a p99 of 776 and 563 ms against 244. So the default stops at 50.
One earlier run at 70 ms with a one-core gateway had a p99 of 2,253 ms and no honest leader deposed. Its logs were lost, so the cause is unknown.
Machines with 25 validators each are up to 75% busy at 70 ms, and keep that.

## 20 networks at once

With all 20 generators on one machine of 8 cores, all fell behind their schedule, and no network saved every record. That is 400,000 records and 120 MB a second through one tunnel.
With a machine for each generator, all passed twice. Both times, 10 of the 20 had a p99 below 500 ms, although the second build uses less CPU time per block.

## What stood in the way

[The later runs](failed-turns-on-many-machines.md) follow up each point, and reach 498 machines.

- **1,000 validators miss 1 s when several leaders fail in a row.** A failed turn costs 0.3 to 0.5 s, and four made the worst run's gap. Two of them were honest. The first one's machine was 82% busy, and both were handling traffic that relays do not
  carry: requests for blocks and statuses, and evidence of double votes. At each view change, 20 flooding validators also send 999 timeouts each, which fills their machines.
- **Three leaders spent 150 to 177 ms of CPU time in one step** before their second proposal. The guess is the search for invalid shares. It was not profiled.
- **In the 20 networks, half of the 143 timeout certificates were for honest leaders,** which share a core with 24 validators. The gateways' single cores were 62% busy at the median and 89% at most. One network fell 8 s behind
  and recovered. Those runs kept no timing lines, so the cause is not measured.

## For 1,000 machines

That case was not run. Its validators' machines will be less busy than these, and these costs grow instead:

| Cost | At 125 | Expected at 1,000 |
|---|---|---|
| The shares, from one machine | 24 MB, 0.7 s | 190 MB, 2 to 6 s |
| The first election and the plan | 0.3 s | 2 to 5 s, with a first packet to each machine |
| The controller's core | 36% | About 50%: heartbeats are capped, but each trace collection is a burst of 1,000 requests |
| The audit's connections | 1,000 to 125 machines | 1,000 to 1,000 machines |
