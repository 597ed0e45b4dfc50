# Cheaper changes of leader

## Problem

In 0.4.0, failed hostile turns held two thirds or more of the slowest 1% of records. Three known issues had honest leaders deposed in a row: on an overloaded core, on a slow
disk, and on a full uplink. A shorter block interval made the p99 worse, since turns came more often and cost the same.

Real figures are from 100 validators, 33 of them hostile, at 20,000 records/s on 4 cores of a shared machine, with the data on tmpfs. A temporary patch wrote each message of the gateway and
the validators to a trace, on one clock. `I` is the block interval, `T` the base timeout, and `R` a round of votes, about 9 ms.

## The floor

The oldest record is `2 R` old when a turn starts, and an honest successor needs `2 R` more. So one failed turn of length `D` gives a latency of `4 R + D`, plus the handover. To tell
a silent leader from an honest one, `D` must exceed a slow first round, about `2 R`. That is 55 to 60 ms for one failed turn, and 20 ms more for each further one.

A quarter of the epochs start with a failed turn. At `I` = 15 ms, 1% of the records are 10 ms of each epoch. So failed turns of 25 to 30 ms leave the p99 to the ordinary blocks, and turns of 100 ms set it.

## Where the time went

At `I` = 15 ms, the p99 was 165 ms. Failed turns lasted 25 to 48 ms while `T` was near `I`, and 118 to 221 ms otherwise. The cause was `T`, and not the cost of a probe:

| Finding | Time | Change |
|---|---|---|
| The pairing checks at an epoch's end slowed one probe in most epochs. Two such probes raised `T` to 54 to 72 ms for seconds, through 60 timely commits, and the next hostile leaders used that. | 70 to 190 ms per turn | **Each timely commit cuts the recorded probe times by a fifth.** |
| At `I` = 15 ms, a probe left 12 ms into each turn, in the middle of an honest leader's first rounds. It slowed them, and they slowed it, which raised `T`. | 3 ms, and one honest leader in 27 | **`T` is at least 20 ms.** |

The first runs after these two changes had a p99 of 67 instead of 165 ms with `mixed`, and 97 instead of 121 ms with `game`. A quieter host explains part of that. Alternating runs of 20 s, with
seeds 1 to 3, show less. The new build also has the window and the timer below, which these runs should not reach. Neither change was measured by itself.

| Case | Build | p99 (ms) | p99.9 (ms) | Longest gap (ms) | Turns |
|---|---|---|---|---|---|
| `mixed`, `I` = 15 ms | Before | 147, 101, 99 | 256, 162, 129 | 155, 130, 98 | 34, 33, 32 |
| | After | 83, 78, 100 | 113, 108, 133 | 89, 81, 93 | 31, 35, 33 |
| `game`, `I` = 20 ms | Before | 105, 147, 91 | 157, 237, 120 | 161, 222, 88 | 25, 26, 25 |
| | After | 83, 156, 92 | 96, 242, 133 | 83, 237, 142 | 20, 29, 25 |

With `game` the gain is within the noise, and the p99 follows the count of failed turns in the run. With a prototype of the staggered checks, failed hostile turns still held 73 to 93% of the slowest 1%.
A single one gave about 80 ms, against the floor's 55 to 60: the oldest record was 25 to 30 ms old, the turn took 30 ms, and the successor 20 to 25 ms.

## The successor's start (built and reverted)

An honest successor proposed 3 to 12 ms after the timeout certificate. It verified three to eight batches and a deferred certificate, while the producer woke 99 followers on the same cores.
The table has the mean times from the certificate, for 13 to 15 successors of `stall_leader` in each of two runs.

| Variant | Proposal (ms) | First commit (ms) |
|---|---|---|
| Before | 5.7; 4.0 | 23.8; 17.9 |
| The successor gets the batches and verifies them while the probe is open | 2.1; 1.7 | 21.1; 15.5 |
| And the followers get the certificate before the leader | 4.7; 4.0 | 23.3; 15.7 |
| Instead, they get it after the leader, in the order of its proposal | 2.6; 1.8 | 19.3; 13.2 |

In the second row the proposal overtook the certificate for up to 45 followers, each of which then did a pairing check.

The last row is the commit "Prepare the leader's successor while a probe is open". It saves 4.5 ms after each failed turn, which is 2% of the simulated p99. It was reverted because several simulator tests
pass their bounds by a few percent for their fixed seed, and each variant failed two or three of them, on two different bases. Sweeps of 15 seeds showed about the same distributions with and without it: a median p99 of 696 against 659 ms
for five producers under `raise_deadlines`, and 452 against 392 ms at the end of a beacon outage on one core. Whether those differences are real was not settled. It was [restored later](probes-in-timely-rounds.md#changes).

## A predecessor's commit (built and reverted)

A slow or outgoing leader often reports one more commit just after its turn. That counts as its successor's first commit, which gives the successor `3 T` and slack. About one failed turn in
seven is of this kind: they took 50 to 109 ms on 4 cores, and one took 611 ms on one core.

The commit "Give no slack for a predecessor's late commit" counted it as a certificate instead. Two simulator tests then had honest leaders deposed, 4 of 15 with five producers. The probable cause is that an honest
successor must propose again on the late block, and needs that time. Its gain was not measured.

## Deadlines that stayed

Ten simulated seeds of 20 s each, with `I` = 17 ms, epochs of 32 blocks, and costs lowered to the measured 28 ms per block. Each row has about 185 failed turns.

| Variant | Mean p99 (ms) | Honest leaders deposed |
|---|---|---|
| **Without the prepared successor** | 102 | 4 |
| With it, as in all further rows | 100 | 0 |
| And probes of up to 15 ms do not raise `T` | 102 | 6 |
| The same, and the leader gets only half of the probe's time again | 97 | 9 |
| The probe leaves `0.25 T` before the deadline, not `0.4 T` | 105 | 8 |
| The first certificate is due `1.2 T` after the oldest record's arrival, not `2 T` | 95 | 2 |

The last one is a gain, and was not kept. With five producers under `raise_deadlines`, its earlier probes met the hostile leader's first round, and the worst seed's p99 rose from 0.93 to 1.05 s, above the test's bound.
Giving a leader no further time after a probe whose quorum had no proposal deposed 6 of 40 honest leaders in one real run on a busy host, against 0 to 2.

## Overload

The simulator's trace of one core beside a busy loop confirmed the guess. Successive leaders proposed first blocks of 3, 5, 7, 11, 15 and 19 batches, and needed 0.25 to 1.3 s to send them.
Probes took 60 ms meanwhile. A leader that was still reading its backlog had proposed nothing, so it also got no backoff. Each failed turn added four more batches.

| Option | Decision |
|---|---|
| The leader limits its first block | No: it would still verify the whole backlog before the sync info behind it. |
| The producer sends more after each certificate | No: the leader proposes its next block before the producer hears of the certificate, so every second block would be empty. |
| **The producer sends one small block, the sync info and a second block, and then more with each commit** | Taken. It is TCP's slow start, and a backlog under 512 KiB does not notice it. |

| Six seeds, 20 s | Longest gap: median; worst (s) | CPU time per block (ms) |
|---|---|---|
| Before | 11.4; 15.7 | 253 |
| With the window | 1.8; 2.5 | 100 |

An honest leader is still deposed there every 3 s. Real processes did not collapse even before: at three times one core's capacity, no honest leader was deposed, and the longest gap was 0.8 s.
The simulator gives a leader no priority, which may explain the difference.

## Slow disks

With fsyncs of 0.5 s, probes left every 0.75 to 1 s, and each blocked every voting thread for 0.5 s.

| Option | Decision |
|---|---|
| No fsync for a probe; each reply states the last fsync's time | No. When a shared disk stalls, the leader hangs in its fsync while the followers answer at once, so each stall would depose it. |
| Fewer probes while they are slow | No: a leader that has slowed two probes would keep its raised deadline for longer. |
| A second thread that fsyncs | No: on a real disk it would still delay the vote's fsync. |
| **After two fsyncs of 100 ms or more, the reply waits on a timer for that long** | Taken. The producer measures the same time, and a fast disk is probed as before. |

The test's six recoveries then passed in five of five runs. In the one that was traced, each successor of a crashed leader committed after 2.6 to 3.2 s.

## A full uplink

The test has 10 validators, a 20 Mbit/s uplink, and a backlog of 20 s. In its trace, the latency grew from 21 to 28 s in 100 s. Each of 12 changes of leader lost about 1.8 s of the link:

- The running upload was aborted, and a batch took 1.7 s.
- The kernel held up to 1 MiB for the former leader, which then shared the link with the new one's batches.
- A batch in the last certified block was uploaded again.
- A transfer timeout that small batches had lowered deposed an honest leader during the next large one.

| Attempt | The latency 100 s after the outage (s) |
|---|---|
| The window alone | 23 |
| And at most 128 KiB queued in the kernel, which was kept | 18 |
| And only full batches while the link has a queue | 17 |

The guess had been that removing this waste would drain the backlog. But between changes of leader the link carried only 5,700 to 6,300 records/s, against a load of 5,000. Even without
any waste, the backlog needs 80 to 140 s. So longer epochs, or a former leader that forwards its batches, were not built.

The real waste was the erasure code: the gateway uploaded all shards, which are five times the payload here and four times with 100 validators. **Between machines it now uploads only the payload**, and the leader
encodes the rest again. On one machine the copy is cheap, and each leader would pay for the encoder's tables, so nothing changed there at first; [later it did](gateway-game-load.md). The test passes with its load and link unchanged. The two other
tests of uplinks got slower links, so that their uploads take as long as before. A load near the new capacity meets the same slow drain, which stays a known issue.

A later attempt on a 4 Mbit/s uplink tested the guess that changes of leader cause that. They do not: in the 90 s after the outage, the gateway saved about 1,530 records/s with epochs of 32 blocks, and 1,480 with epochs of 1,000 (one run each).
The link was full in both, with over 300 bytes per saved record, where a batch needs about 100. In a sample of each connection, the gateway's HTTP responses to the load generator and the supervisor's traffic took up to
two thirds of the link, and the responses grew with the backlog. Each of those connections gets the same share as the one that carries the batches. So a fix must give the batches priority on the uplink,
or send fewer bytes to waiting clients. Neither was built.

## Peaks and pauses

Single runs with `game` on a busy host.

| Case | Result |
|---|---|
| 100,000 records/s on 4 cores, while the leader and 10 validators crash and the beacon stalls; 0.4.0 | p99 475 ms, p99.9 579 ms, longest gap 480 ms, and normal 2 s later. The 17 s that an outside client saw did not appear with `bench`. |
| All validators paused for 0.6 s on one core; with these changes and a prototype of the staggered checks | The seconds' p99 rose to 1.1 s, and was back at 0.3 s within 3 s, in both of two pauses. |
| 60,000 records/s more for 2 s, on one core; with these changes and the gateway's load shedding | Normal after 7 and 10 s, with a worst second of 7.5 and 10.7 s. 0.4.0 had 8 and 9 s, with 8.0 and 11.8 s, and in one more run 2 s. The goal of 3 s is missed: the backlog drains only at the core's spare capacity. |

In the peak, the crashed leader was deposed about 190 ms after its last message. Its successor then verified five batches for 90 ms before its first proposal, which the window now limits to 512 KiB.

## Not built

| Idea | Why not |
|---|---|
| Timeouts that the producer holds from a turn's start | The probe before a deadline also shows that the machine is responsive, so it is needed anyway. Only leaders that resign or lie would cost less, by 5 ms. |
| A successor that shows early whether it will lead | Only `silent` would fail that test. Every other behavior answers and then misbehaves. |
| An earlier probe for a leader that has proposed nothing | By estimate it saves 11 ms in 4% of the epochs, and needs a report from followers in every turn. |
| The outgoing leader continues until its successor has proposed | It hides only turns without a valid proposal, which are the cheapest, and the two leaders would race for the lock. |
| No slack for a commit of a predecessor's blocks | It would shorten a `censor` turn by 25 ms in about 1% of the epochs, for one more rule. |
