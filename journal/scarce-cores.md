# Honest leaders on scarce cores

## Problem

With eight healthy networks on 8 cores and tmpfs, each deposed about 9 honest leaders a minute, often five to seven in a row. A healthy
network of 1,000 validators deposed 7. Three adapted coalitions passed a p99 of 1 s, and a silent leader kept the whole backoff after a partition.
[Earlier attempts](producer-deadline.md) had all lengthened the deadlines.

Real figures are from three shared 8-core virtual machines, with the variants in rotation. Simulated ones use the CPU model with 4 cores.

## The leader had not seen its turn

The guess was that followers were slow with a turn's first block. A trace of the producer and the leaders on one clock showed otherwise. While a
quorum answered a probe in 6 to 20 ms, the new leader entered its view 30 to 100 ms after the turn's start. It was still on its follower thread, at
nice 14, and moved to the leader's thread only after it had run there. A quorum is the fastest two thirds of 100 such threads, and the leader is one draw from their tail.

The cells have the median p99 in ms, and the honest leaders deposed per network, for 24 healthy networks on tmpfs.

| Variant | 25 s | 30 s, a later series |
|---|---|---|
| The priority changes with the turn | 420; 4.0 | |
| **Before the turn**, for one successor and the next epoch's first two leaders | 330; 0.3 | |
| The same, and the leader may preempt when it wakes (no `SCHED_BATCH`) | 320; 0.6 | |
| **For three successors** | | 235; 0.3 |
| The same, with followers at nice 9 | | 270; 2.0 |

With hostile networks on a disk, one successor gave medians of 298, 590 and 650 ms on the three machines, and three gave 365, 520 and 425 ms. That is near the
noise. Three stay, because traces with one showed leaders that entered a third or later attempt 130 to 370 ms late.

The next epoch's leaders come from the forecast that [large networks](thousand-validators-on-one-machine.md) already used for their connections.

The lateness of the producer's own timers was considered as a measure of contention that no leader controls. Its mean is 1.1 to 1.5 ms on quiet cores
and 1.5 to 2.9 ms among eight networks, which separates them less well than probes do (5 to 13 ms against 24 to 70 ms). It was not built.

## 1,000 validators

The block interval followed only the cores: 150 ms on 8. But a leader's 1,000 sends are serial, so voting took about as long as the interval, and a
commit took 500 ms against the 450 ms at which it is due. Each probe near the deadline then cost as much as a block. Networks on several machines already allowed
the leader 0.2 ms per validator, and now all do.

| Interval | p50 (ms) | p99 (ms) | Honest leaders deposed in 45 s |
|---|---|---|---|
| 150 ms | 325-368 | 549-763 | 2, 3, 3, 3, 3, 5 |
| **200 ms** | 406-433 | 744-762 | 0, 0, 1 |
| 250 ms | 462-479 | 630-825 | 0, 0, 0 |

## Raised deadlines

A slow probe raised `T` until the next one, a second later, and the allowance was added on top. So a leader that stopped just after a slow probe kept its
turn for over a second on an idle machine. The cells have the worst simulated p99 in ms.

| Variant | Seeds | Flood and `raise_deadlines` | Failed turns, then `raise_deadlines` | Forgeries behind probes | `raise_deadlines`, five producers |
|---|---|---|---|---|---|
| No change | 4 | 1,000 | 1,800 | 980 | 1,220 |
| The allowance counts only the latency above `3 T` | 4 | 884 | 942 | 980 | 1,200 |
| And **a slow probe is repeated after `T`** | 8 | 815 | 722 | 631 | 1,090 |
| **But after no less than 250 ms** | 8 | | | | 1,190 |

Without that minimum, five producers slowed each other's probes: under `withhold_certificate` they deposed 73 honest leaders in 8 seeds instead of 17,
and p99 rose from at most 300 ms to 1,020 ms. Among eight real networks neither change moved the p99 or the deposed beyond the noise.

`3 T` was a mistake, which only a capped disk showed: there it left no allowance, and a turn's first certificate needs two slow fsyncs in a row. With the repeated probe:

| The allowance counts from | Healthy at 3,000 operations a second: p99 (ms); deposed in 40 s | Flood and `raise_deadlines`: worst simulated p99 | Failed turns, then `raise_deadlines` |
|---|---|---|---|
| `3 I` | 484, 487, 493; 0, 0, 0 | 1,070 | 1,200 |
| **`2 I + T`** | 487, 494, 507; 0, 1, 1 | 836 | 887 |
| `3 T` | 521, 607, 726; 3, 2, 5 | 815 | 722 |

The first two rows have 6 simulated seeds. With a round trip of 80 ms, `raise_deadlines` now reaches 1.30 to 1.73 s, where it had 1.05 to 1.29 s. The cause was not isolated.

The case of five producers still passes 1 s in about one seed of five. Each member may forge one certificate a minute, at 67 pairing checks each.

## The backoff after a partition

A producer that spans a partition ends turn after turn, and cannot tell it from a slow network. After the heal, each faulty leader in a row used the whole backoff.

| Option | Decision |
|---|---|
| **A leader that has stopped answering probes gets no backoff** | Taken. With two silent leaders next, the simulated gap is 0.24 s. Their failures still raise the backoff, or delays that hide each leader in its turn could hold it down. |
| Replies say whether the proposal arrived, and only a quorum of those explains a failure | No: the honest half and 33 liars are a quorum. |
| Only a late certificate of a deposed leader explains a failure | No: when only the links between validators are slow, the timeout certificate arrives first and nobody votes. The slow step would have to stay, and it alone reaches 0.8 s in a minute. |
| The producer stops after some failures, and leaves the view to the slow path | No: that timer is over 20 s by then. |
| Short turns between the long ones | No: by estimate it halves the worst gap, and doubles the recovery of a slow network. |

Only the first was built. Members that answer probes late and then do not lead still get 4 to 9 s after a partition of 30 s.

## A commit on a slow network

The test with 5 s of delay on every validator had one seed. In 32 seeds with 4 validators, half stalled for about 250 s. A commit discarded the latest probe's
time, so the next probe told the validators a `T` of 30 ms, and their own timers ended the view. Keeping that time as far as the commit's latency would
have let a slow leader keep it. It is now kept as far as the age of the oldest open probe, which no leader controls. The longest gap in 32 seeds with 4 and with 31 validators is 44 s.

## A capped disk

At 3,000 operations a second, probing every 2 s instead of every second gave a p99 of 497 to 1,662 ms against 501 to 761 ms, in six runs each. It was not kept.

## The result

The builds ran on the same kind of machine at the same time. The cells have the median p99 in ms, and the number of runs or networks.

| Case | This design | 0.2.0 |
|---|---|---|
| `hostile` on 4 cores | 88 (36) | 148 (9); 0.1.0 has 430 (3), and the baseline 2,185 (3) |
| Eight networks on 8 cores, on a disk; on tmpfs | 1,098 (48); 593 (48) | 5,915 (24); 27,779 (24) |
| One core, with a 30 s outage | 520 (6) | 4,678 (6) |
| One core, in the last minute of a 10-minute outage | 743 (3) | 14,180, 17,465 and unanswered writes |
| 300,000 records/s; with the leader killed | 269 (3); 451 (3) | 5,824 (3); 5,312 (3) |
| 24 networks on 32 cores, by run on one machine | 879, 992, 1,323 | 1,563, 2,279, 2,699 |
| 1,000 validators on 8 cores | 984 (3) | 4,747 (3) |

Eight networks on a disk are not reliably under 1 s. In the series above with 45 s per run, on faster hosts, 117 of 120 were. In the last one a block took up to twice the CPU time, and
19 of 48 were. There, every build's p99 doubles for about 10 s when the eight beacon outages end together. A preview timeout of 8 windows instead of 1.4 changed nothing beyond the noise.
