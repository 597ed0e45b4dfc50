# Failed turns on many machines

## Problem

[The first runs](where-the-time-goes-on-many-machines.md) left three goals open. That entry has the questions, the method and the limits. The runs below took 159 core-hours, and none lost a record or gave a wrong answer.

| Case | Goal | Result |
|---|---|---|
| 1,000 validators on 125 machines | Ready in 20 s, p99 1 s | Met: 3.8 to 5.2 s, and 514, 782 and 392 ms. The margin is one further failed turn. |
| 1,000 validators on 1,000 machines | Ready in 30 s, p99 1.5 s, all saved | Not run, because at most 500 machines were available. On 498: 10.8 s, **2,839 ms**, all saved. |
| 20 networks on 100 machines | All pass, p99 500 ms | All pass, and **3 of 20 miss**, the worst with 1,011 ms. |

With 1,000 validators, the gateway had a machine with 4 cores, and the generator and the rendezvous shared another. Of the 498 one-core machines, 4 had three validators and the rest two. That case ran once, for 60 s and with a new seed.
Each of the 20 networks had four one-core machines for its validators, a fifth for its gateway, and a one-core generator outside the fleet.

## The table

A third of the validators are hostile, at 20,000 records/s. Times are in ms. The first column is the worst of three seeds. The last is the 12th of 20 networks by p99, with the mean loads of all 20.

| | 1,000 on 125 | 1,000 on 498 | 20 networks |
|---|---|---|---|
| Build | `2226be38` | `6dc8e72a` | `6dc8e72a` |
| **p50; p99** | **315; 782** | **308; 2,839** | **168; 590** |
| **The limit of the p99:** without faults; with a failed turn | **77; 149** | **77; 149** | **71; 137** |
| Block interval | 150 | 150 | 70 |
| **A record:** the middle fifth; the slowest 1% | | | |
| Waiting for the seal, and sealing | 82; 74 | 93; 72 | 41; 48 |
| Waiting for the proposal | 17; **361** | 11; **2,676** | 5; **219** |
| First round of votes | 50; 95 | 39; 95 | 28; 93 |
| Waiting for the next proposal | 96; 27 | 109; 16 | 41; 49 |
| Second round of votes | 50; 63 | 37; 113 | 28; 60 |
| The leader's and the gateway's checks, or the wait for a successor's commit | 11; **268** | 10; 20 | 7; **215** |
| The slowest 1% met a failed turn | 100% | 100% | 100% |
| **A round:** half, 90% and the last of the honest voters, in the median block | 18, 30, 85 | 14, 20, 64 | 17, 34, 42 |
| The same in the p99 block | 55, 114, 706 | 87, 114, 403 | 45, 436, 572 |
| **A vote:** the first 90%; the last 10% | | | |
| Computing | 0.25; 0.34 | 0.30; 0.38 | 0.20; 0.33 |
| Sending | 0.04; 0.06 | 0.05; 0.07 | 0.04; 0.05 |
| On disk | 0.8; 4.2 | 0.7; 3.3 | 0.8; 2.4 |
| Waiting for a core | 2.4; 12.8 | 0.7; 3.0 | **12.7; 42.4** |
| Waiting for the leader's or the relay's send | **16.7; 34.4** | **15.6; 27.6** | 6.0; 25.2 |
| **The launch:** half, 90% and the last of the machines | | | |
| Joined | 220, 310, 330 | 300, 350, 370 | |
| Supervisor started | 870, 910, 2,170 | 940, 1,020, 7,000 | |
| Plan of faults received | 1,950, 2,100, 2,100 | 6,770, 7,570, 7,780 | |
| All its validators active | 2,140, 2,290, 2,590 | 6,830, 7,620, 7,910 | |
| The gateway accepts writes; the first receipt | 3,160; 5,220 | 8,150; 10,760 | First receipts of the networks: 4,100, 5,200, 5,500 |
| **The audit; the stop** | 3,660; 680 | 3,350; 780 | |
| **A machine's core** is busy under load, in % | 21 | 12 | 58 |
| An established leader's; the controller's; the gateway's | 58; 39; 56 | 44; 49; 174 | The gateway's: 64 |
| **The test network:** the tunnel's process and steal time, in % of the busy time of the mean machine; of the leader's; of the gateway's | 43; 38; 40 | 56; 36; 60 | 39; not separated; 43 |
| Its round trips in the p50 | 14 | 14 | 9 |

The limit for 20 networks adds 10 ms to a round of 12 ms, for the 25 votes and their packets on each core.

- **The last voters** of 1,000 are last in their relay's order, or have moved away from a hostile or slow relay. In the 20 networks they wait behind 24 validators on their core.
- **The last machine of a launch** is the controller, which starts last on purpose. Among 498 it needed 4.2 s for its election and 2.5 s to hand out the plan, with a first packet to each machine.
  The guess that the shares would take seconds was wrong: 90% of the machines had theirs and had started after 1 s. Readiness followed the gateway by a heartbeat of 2.5 s.
- **On 498 machines, five turns in a row set the p99.** Two leaders were honest, and their machines had 55% and 38% steal time in that second. The others had `censor` twice and `hide_block`.
  The turns lasted 1.1, 0.6, 0.5, 0.6 and 1.0 s, because each MiB of backlog lengthens a deadline. 9 of the 12 windows had a p99 below 1.5 s.

## 1,000 validators: every run

On 125 machines, for 45 s with the seeds 1, 2 and 3. Each letter is another set of machines, and the two builds on B ran alternately.

| Build | Machines; mean steal time in % | p99 | Timeout certificates | For honest leaders |
|---|---|---|---|---|
| `dd961bec` | Earlier | 461, 1,734, 832 | 0, 5, 4 | 0, 2, 3 |
| `6dc8e72a`, with [ordered moves](relays.md) | A; 5 to 6 | 598, 990, 804 | 2, 4, 8 | 1, 1, 7 |
| The same | B; 5 to 7 | 410, 908, 428 | 0, 9, 2 | 0, 6, 1 |
| And votes ahead of direct messages | B | 407, 1,033, 1,418 | 1, 8, 5 | 0, 2, 1 |
| `6ec1d5ba`, and earlier blocks after a move | C; 8 to 10 | 2,681, 3,965, 577 | 14, 14, 2 | 6, 10, 1 |
| `2226be38`, which keeps probes out of timely rounds | D; 5 | **514, 782, 392** | 2, 3, 1 | 2, 2, 0 |

One run of `dd961bec` with a one-core gateway had 1,559 ms. A run has five epochs, so its p99 is its longest series of failed turns, and three runs separate only large effects. A failed turn costs 0.3 to 0.5 s, and three in a row miss the goal.

**Why honest leaders fail.** A leader sends 9 MB/s, and takes 27 ms of CPU time per block on a quiet core: about a third for the entries and their encryption, and under a tenth for the certificate. Its thread gets a third of its machine's
busy time; the rest is the kernel, the tunnel and steal time. At a turn's start it also has 100 to 250 new connections, the backlog, and the requests of 40 flooding validators. The machine is then full for about a second, and
a step with 30 to 45 ms of CPU time takes 120 to 180 ms.

| Suspect | Finding |
|---|---|
| Three steps with 150 to 177 ms of CPU time | All three leaders were hostile. Two led in the launch, when no signer is proven yet, and the third had `invalid_signatures`. That fits the search for invalid shares, which was not profiled. |
| Replies to `flood_certificates` | They took 120 ms of one failed leader's time, ahead of its votes. See the first attempt below. |
| Blocks out of order | They remain. A member that lacks a parent dials the leader, and a full leader answers up to 0.8 s later. The member meanwhile asks again with each block. See the second attempt. |
| The star from an epoch's ninth view on | On C, four such views in a row failed, with no quorum of votes in time. It lengthens a cascade, but liveness needs it. |
| The controller's machine | Its supervisor takes 20% of the core at the level `debug`. Its validator failed in four of the five turns that were examined. |

### Two attempts that were not kept

| Attempt | Result |
|---|---|
| **Votes ahead of direct messages.** A leader queued all direct messages but votes, and handled one per pass of its sockets, or all that were two intervals old. | Honest leaders were deposed 3 times against 7, but the p99 was worse in two seeds of three. Honest members' requests for blocks wait in the same queue: in one turn, 100 to 300 were repeated with each block. |
| **Earlier blocks after a move.** A member that moved also got the four blocks before the retried one, if it had not answered them. That closes a real gap, which a test of the layer reproduced. | The two worst runs of all. With epochs of 16 blocks on the same machines, the p99 was 2,198 against 1,433 ms, and requests for blocks did not fall. The copies cost the leader bytes just when it is full. C was also the noisiest set. |

## 20 networks

| Build; interval | Below 500 ms | Median and worst p99 | Mean steal time of the validators' machines, in % | Timeout certificates; for honest leaders |
|---|---|---|---|---|
| `6dc8e72a`; 70, with timing lines | 14 | 415; 1,710 | 7 | 124; 55 |
| The same | 8 | 553; 1,579 | 14 | 147; 75 |
| `6dc8e72a`; 100 | 8 | 561; 21,856 | 14 | 57; 27 |
| `2226be38`; 70, on other machines | **17** | 376; 1,011 | 5 | 87; 21 |

A further run at 100 ms is left out, because 13 of its networks did not start: the measuring script had not yet written their task's binary. Three of the other seven missed.

**The cause is mostly steal time.** The hosts take up to 60% of some machines for a whole run.

| Measurement | Result |
|---|---|
| Networks of all four runs without a machine above 20% steal time, the generator included | 22 of 24 met the goal. |
| The other networks | 25 of 56 met it. |
| Honest turns that failed in the second run, by the leader's steal time: under 5%, to 20%, above | 18 of 68, 18 of 55, 37 of 52 |
| The worst network, with 21.9 s | Its gateway's one core was full, with 42% steal time. The gateway needs 20% of a core, and its tunnel another 15%. |

A longer interval halves the timeout certificates but not the p99, so the default stays. The part that is ours is the placement: a slow machine has a quarter of a network's leaders, and with 33 hostile validators a quorum can barely do without it.

## The history check with relays

It passed on 10 one-core machines and one for both gateways, with `2226be38` and 2,011,661 records. Of the 23 hostile validators, 12 had `faulty_relay`. The faults were a power loss on the controller's machine,
a partition into halves for 8 s, a power loss on all machines, and the replacement of a destroyed one.

## What stands in the way

- **A leader of 1,000 is full at its turn's start.** It sends every shard itself: 1.3 MB per block, four times the payload plus a Merkle path for each member. Relays that derive their members' shards from the payload would need more bytes still.
  Only a smaller expansion, or shards that do not pass through the leader, would halve that.
- **A failed turn costs two to three intervals, and more with a backlog.** The limit is 72 ms. A leader that proposes nothing gets as long as one that is slow, including the interval for the relays' retries.
- **A gateway on one core has no reserve** at 20,000 records/s once its host takes 40% of it.
- **1,000 machines remain unmeasured.** From 125 to 498, the first receipt grew by 5.5 s, nearly all in the controller's election and heartbeats, so about 20 s are likely. A leader's load does not depend on the count of machines, so a series of failed turns would miss 1.5 s there too.
