# Distant sites, large meshes and power loss

## Problem

The [producer's deadline](producer-deadline.md) was tuned on loopback. These are its first runs on several machines, at 20,000 records/s with
a third of the validators hostile; see [the method](../docs/performance-machines.md). Ten machines met their goal of 250 ms at once (174, 233 and
226 ms), and so did 100 one-core machines (226, 220 and 308 ms; goal 500). Three cases missed.

## Three sites 80 ms apart: goal 1 s, not met in every run

The logs showed honest leaders that certified 6 to 9 blocks at 85 ms each and were still deposed. Their batches arrived 300 to 550 ms
late: a new leader gets about 2 MB of shards on an idle connection, and TCP's slow start takes 4 to 7 round trips for that.

Each cell is one run of 60 s: the p99 in ms, and the timeout certificates for honest leaders. A seed fixes the hostile set, but not all of the
schedule, and other commits landed between rows. So differences below about 200 ms are noise.

| Step | Seed 1 | Seed 2 | Seed 3 | Kept |
|---|---|---|---|---|
| No term for the round trip | 1,276; 7 | 1,292; 7 | 3,535; 7 | |
| A standby gets the batches too; 3 round trips after the first certificate | 679; 0 | 1,262; 1 | 1,031; 0 | The standby |
| Instead, a turn starts 4 round trips after the leader's first batch | 825; 2 | 1,195; 0 | 1,020; 3 | Yes |
| And the base timeout never decays below the round trip's | | 1,299; 2 | 1,179; 1 | No gain |
| And 6 round trips, with a standby from 6 before the deadline | | 1,108; 0 | 1,295; 0 | No gain in p99 |
| The third row, with the allowance for congestion, and slack without the round trip | 758; 1 | 1,445; 1 | 1,294; 1 | Yes |
| And no allowance for three round trips of the latency | 831; 2 | 966; 1 | 1,296; 2 | Yes |
| The same, with an initial receive buffer of 8 MiB in `tcp_rmem` | 517; 0 | 1,135; 0 | 1,092; 0 | A setting of the machine |

The third row replaced the second because its allowance shrinks with the time as a standby, so hostile leaders get less of it. The standby adds about 90 MB a
minute to what the gateway's machine sends, a quarter of its batches, and is off where four round trips take less than a block interval.

The last row shows that the receive window causes the remaining failures of honest leaders, but not the miss.
That is one event per run: two hostile leaders in a row, one that stalls after it has earned slack, or a hostile first leader at the launch. Each leaves a gap of 1 to 1.3 s at a
base timeout of 220 ms, on top of a p50 of 360 ms. A shorter base timeout is no option: three of them barely cover an honest commit.

| Option | Why not |
|---|---|
| A large `SO_RCVBUF` on validators | Linux caps it at 208 KiB by default and then stops its own tuning. At an MTU of 1,500 the sender's window is the limit. |
| A standby all the time | It doubles the gateway's traffic, and does not help at an epoch change, whose leader is unknown until four blocks before it. |

## 1,000 validators on 100 machines: goal 1.5 s, met at first

Most windows of 5 s had a p99 of 600 to 850 ms, but 45 s into the load a validator's machine went from 8% to over 90% CPU for 6 s.
The first guess was the end of the beacon's outage, which falls at the same time. But most of the time was the kernel's, and each machine had sent about 10,000
keepalive probes per run: the mesh opens within seconds, and all its connections had the same idle time of 50 s.

| Idle time | p99 (ms) of seeds 1, 2, 3 | Timeout certificates for honest leaders |
|---|---|---|
| 50 s | 3,033, 2,298, 811 | 3, 2, 0 |
| A random 50 to 200 s | 806 (120 s), 880, 996 | 0, 0, 2 |

The CPU peak is now under 40%. The two runs of 60 s end soon after the first probes, so the first run is the better evidence. Dropping the probes was
rejected: a firewall that forgets an idle connection would then cost each new leader its turn. No tree for proposals and votes was needed.
These runs predate the last changes to the producer's deadline: the allowance for congestion, the launch's probe and the backoff in a partition.

## Power loss on all machines: goal 2 s, met

The first receipt took 2.9 s. The gateway spent 1.2 s of that on indexing a minute of its log again, because it never synced its idempotency index. It now does
every 4 s, off the write path, and that step takes 0.05 to 0.2 s. Four restarts then took 1.8, 1.9, 2.4 and 1.9 s, and three on a later build 1.94, 2.12 and 2.04 s. In the fourth, the
validators started for 0.9 s, three failed views and the fence took 0.4 s, and the first write waited 0.3 s behind the generator's retries.

A trace on one machine, with all processes killed and their files evicted from the page cache, then showed a second in which nothing happened after the validators were active.
The gateway's first probe had arrived before they could vote, they had dropped it, and the next was due a second later. So a faulty first leader could not be deposed. That machine was too busy
to time a restart, so these are from the simulator: 10 validators whose repair takes 0.2 to 0.25 s, a leader that stays down, and 8 seeds.

| Change | First receipt |
|---|---|
| None | 1.18 to 1.23 s |
| A starting validator answers the latest probe once it can vote | 0.93 to 1.16 s: the late replies raised the base timeout to 375 ms |
| A fence that an earlier process's batch voids no longer counts as a commit, so that probe still measures a start | 0.35 to 0.41 s |

A restarted validator also waited up to 1.5 s for the handshakes of all its peers, and now waits for a quorum's. That was not measured. The replay of the logs is still linear in their size.

A power loss can leave `network.json` empty, since it is not synced. `up` writes it again, and needs nothing from it.

## A late build of 0.3.0

Every run of build `8256c79` is in [the docs](../docs/performance-machines.md). Against the figures above, on other machines of the same kind:

| Case | Before | Now |
|---|---|---|
| Ten machines, p99 (ms) | 178, 218, 222 | 175, 221, 208 |
| Three sites, p99 (ms) | 831, 966, 1,296 | 823, 1,682, 1,280 |
| 1,000 validators on 100 machines, p99 (ms) | 806, 880, 996 | 3,062, 1,602, 836 |
| First receipt after a power loss on all (s) | 1.94, 2.12, 2.04 | 1.41, 1.27, 1.38 |

With 1,000 validators no honest leader was deposed, and 8 to 10 of each run's 10 windows had a p99 below 1.2 s. In the worst run, an equivocating leader was detected at the start of
a gap of 2.8 s, and double votes show a second one 1.5 s later. The runs lasted 40 s instead of 60 or 120, so a gap of 0.4 s already reaches the p99.

The p50 and the p99 rose with the use of the gateway's two cores, which was 79%, 49% and 33% at the same load. In the runs with 100 validators it was 20% to 45%. The samples counted steal time as use,
so a busy host may explain it. The guess is that probes then take longer and raise the base timeout, which is not logged. The two builds were not run alternately, so
these runs neither show nor exclude a regression.

## 1,000 validators on one-core machines: goal 2 s on 1,000 machines, missed on 250 and 650

Starting the machines took 157 s for 250 and 404 s for 652, and all of that time is charged, so the remaining machine time covered 650 and not 1,000. The rehearsal on loopback found
[a cubic cost in the first launch](multi-machine-control.md#registration-of-hundreds-of-machines); with its fix, the sampled machine of the 650 had registered 8 s after its start. The build is `5c5ac53`, and each row is one run with seed 1.

| Machines | Block interval (ms) | Blocks/s | Records without a receipt | p50 (s) | Timeout certificates; for honest leaders |
|---|---|---|---|---|---|
| 250, one of them with the gateway | 250 | 2.0 | 26% | 22.9 | 5; 3 |
| 650, and 4 cores for the gateway | 250 | 1.8 | 27% | 9.0 | 16; 6 |
| The same | 600 | 1.4 | 0 | 1.7 | 4; 2 |

| Guess | Evidence |
|---|---|
| The gateway's single core is the limit | Only in part. It was saturated at times in the first run, but its four cores in the second were under 30% busy, and that run failed too. |
| The tunnels' delay for idle peers is | Not by itself. The first run had no such delay, and in the others it was at most 48 ms for one peer and 0.75 s for all at once. |
| The leader's core is | Yes, as far as samples of CPU use show. The median machine was under 25% busy, and the saturated one changed every few seconds, as leaders do. About 40% of its time was steal time. |

So the verdict above, that no tree is needed, holds only for two cores. The interval of 50 ms plus 0.2 ms per validator is below what a one-core leader sustains behind these tunnels. At 600 ms, an established
leader's core was half busy, and seven windows in a row had a p99 of 1.98 to 2.09 s. Then came a hostile leader's invalid proposal. The successors were saturated for seconds each, two honest ones were deposed, and no receipt came for 9.7 s.
The guess is that the producer's probes miss this: they time a quorum's replies to the gateway, not the leader's sends. Above a latency of about 5 s, the generator also runs out of connections, and its backlog grows.

The defect is open. None of these was built:

| Option | Expected effect |
|---|---|
| A tree for proposals and votes | About 32 peers per node instead of 1,000, for two more hops. It alone removes the cause. |
| A longer default interval from `init` for one-core machines | Every record is saved, as in the third row, but the p99 stays above 2 s. |
| A longer deadline for a new leader, by the validator count | Fewer honest leaders deposed, but longer hostile turns. |
| Connection reuse, or less frequent exchanges, for the coordinator | It opens a connection to each machine every second, which saturated its core among 650. |

The same build with 100 validators on 100 one-core machines had a p99 of 834 and 298 ms, with 4 and 2 honest leaders deposed; an earlier one had 333 and 232 ms, with one each. In the worse run the gateway's core
was saturated, with 27% steal time, in the window that set the p99.
