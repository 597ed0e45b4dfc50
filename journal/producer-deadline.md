# The producer times the leader

## Problem

The pacemaker of 0.2.0 had 92 rules and 20 timers, of which 9 rules visibly paid. Each validator timed the leader from its own vote
delay. A coalition stopped it for up to 397 s by splitting the views, and a leader raised its own deadlines with repeated messages.
Six networks on 8 cores deposed up to 100 honest leaders a minute each, with CPU time to spare. The goals: live by construction, a
hostile p99 of 100 ms on 4 cores, and one network per core.

Real figures are from shared 8-core virtual machines, with 100 validators at 20,000 records/s, for 40 or 60 s. Simulated ones are
the median and the worst p99 of 8 or 16 seeds. "Deposed" counts honest leaders per run.

## Options

Two prototypes on 0.2.0 came first. Their figures compare only within a row.

| Option | Result | Decision |
|---|---|---|
| Tune the validators' timers further | Two rounds of tuning had not closed the rows for scarce cores. | No |
| A slow path of retransmissions to a rotation, sync info in each timeout, budgets per peer | Split views: 120 s to 0.5 s. Seeds of the generic test that fail: 54 of 600 to 0. | **Taken**, as rules L1 to L6 |
| Relays and amplification as the fast path | Without amplification one slow honest timer gave gaps of 13.6 s. 362 messages per view change. | No: a probe gets every timeout whatever the validators' timers are |
| One backoff level, folded over the chain | The first receipt under 5 s of delay took 203 s instead of 41 to 46 s. | No: each party has its own unbounded backoff |
| Only pace blocks by the median round | Three networks on 4 cores: 1.4 to 1.8 s, against 1.0 to 1.9 s | No gain alone |
| Only let the producer own the deadline | 1.0 to 1.8 s, and 10 to 19 deposed instead of 43 to 50 | Not alone |
| Both; and both with probes | 297 to 458 ms, 5 to 9 deposed; 278 to 310 ms, 1 to 2 deposed | **Taken** |
| A deadline from the p90 commit latency of recent turns | Two slow leaders in a row raise it, up to 4 s. No setting met both goals: 101 ms with 3 to 8 deposed under contention, or 147 ms with 0 to 1. | No: only probes and failed turns raise it |
| A probe, and then a complaint that asks for timeouts | One more round per view change | Merged: a probe's reply is a timeout. No simulated gain (180 and 183 ms), but one message type less, and the probe has a vote's fsync and signature. |

## From the first version to the last

The first version had a deadline of `3 T`, `2 T` for a turn's first commit, slack from `2 T` to `8 T`, and `T` = 2.5 times the peak
probe. It was live, and slower than 0.2.0: a real median of 188 ms (102 to 683) against 121 ms (102 to 173). Each step was found in
traces of the producer's turns. The simulated column uses low costs, at which 0.2.0 has 102 / 149 ms.

| Change | Simulated p99 (ms) | Real p99 (ms) |
|---|---|---|
| The first version | 139 / 179 | 188 |
| A deadline for the turn's first certificate, and less slack | 105 / 148, but 35 of 377 honest turns deposed | |
| The leader gets a probe's time again after it; a producer's TC for the current view needs no pairing | 98 / 118 | 105 (76 to 296), then 116 (93 to 450) |
| Only the second longest probe counts; a third party's report does not cut an outgoing turn short | 95 / 101 | 98 (80 to 158), 0.4 deposed |

With the default costs the last row is 113 / 133 ms, against 150 / 271 ms for 0.2.0.

Eight networks on 8 cores needed priorities more than timers. A leader has 100 sends and 67 votes to handle, and waited behind 800 followers.

| Eight healthy networks | Deposed | Median p99 (ms) |
|---|---|---|
| Leader and followers at nice 5 | 9.1 | 733 |
| The leader at nice 0, on a second thread | 0.7 | 666 |
| Followers at nice 12 | 0.2 | 519 |
| `T` from twice the probe instead of three times, and a peak of at most 50 ms | 31 | |
| Slower pacing, or a longer memory of slow rounds | No gain | The quiet p99 rose to 150 to 273 |

With hostile networks, followers at nice 14 gave 638 ms and 0.6 deposed, and at nice 10 gave 749 ms and 1.9.

On slower hosts, and above all on tmpfs, probes then took 10 to 30 ms while a first certificate took over 100 ms, and four or five honest
leaders in a row were deposed. Each series ran its variants in rotation on the same 12 to 16 machines, for 25 to 40 s. The cells have the median p99 in
ms, and the deposed per network.

| Variant | Disk | tmpfs |
|---|---|---|
| Series 1: no change | 959; 0.5 | 984; 5.3 |
| `T` from four times the probe, and a peak of 200 ms | 740; 0.2 | 710; 3.2 |
| `1.8 T` and `1.5 T` for a turn's start | 774; 0.2 | 630; 1.9 |
| Series 2: no change | 851; 0.5 | 876; 9.3 |
| `T` also from the fastest of the last three turns | 798; 0.8 | 881; 7.7 |
| Series 3: no change | 888; 0.5 | 940; 7.6 |
| An allowance from the mean commit latency, for a turn's start | 856; 0.2 | 711; 5.4 |
| **That allowance for all of its deadlines** | 758; 0.1 | 734; 4.9 |

Series 1 did not rotate, so its first row also paid for a cold machine. Its variants lengthen each hostile turn on a quiet machine too, and let forged certificates raise `T` further.
The allowance is zero there.

## Each rule for speed

Each rule was disabled by itself, in 8 simulated seeds of 30 s for the preset and for seven behaviors, and in the tests of coalitions.
The table has the case in which it matters most, as medians. Differences in the other cases were within the noise.

| Rule | Case | With it | Without it |
|---|---|---|---|
| S1 and S2: probes, and the producer's TC | `hostile`: p99 | 108 ms | 7,484 ms |
| S3: no wait for a leader that has resigned, disconnected or lied | `hostile`: longest gap | 141 ms | 194 ms |
| S4: a timeout upon an invalid message | `forge_records`: longest gap; worst p99 | 65; 78 ms | 126; 129 ms |
| S5: that timeout goes to the producer | The same | 65; 78 ms | 123; 123 ms |
| S6: sync info for the leader on entering a view | Hidden TCs while probes are lost | The leader learns of its view within the test's bound | It does not |
| S7: sync info for a sender in an earlier view | Random loss: the leader's lag; five producers under `raise_deadlines`: p99 | 400; 868 ms | 980; 1,110 ms |

S3 has a price: under `timeout_flood`, whose leaders resign, p99 is 240 ms with it and 187 ms without.

## 300,000 records a second

The goal is 600 ms with `hostile` on 4 cores, also with the leader killed every 5 s. Three runs of 60 s gave 293, 759 and 1,231 ms, and 468, 726 and
1,453 ms with the kills; 0.2.0 had 2.1 to 9.0 s and 4.3 to 12.8 s. Each variant then ran five times for 30 s, in rotation. None was kept.

| Variant | Median and worst p99 (ms) | With the kills |
|---|---|---|
| No change | 211; 554 | 322; 1,613 |
| A `T` for each 4 MiB of backlog, not each 1 MiB | 389; 484 | 456; 1,116, and several times as many honest leaders deposed |
| No allowance | 292; 899 | 373; 2,437 |
| At most `T` of slack, and a peak of 40 ms | 228; 677 | 327; 607 |

The last may shorten the worst runs, but five runs do not show that, and a lower peak, with a lower factor, deposed many honest leaders among eight networks.

## The result

Alternating runs of `hostile` on the same machines:

| Build | Runs | Median p99 (ms) | Range |
|---|---|---|---|
| This design | 32 | 89 | 72 to 161 |
| 0.2.0 | 16 | 131 | 102 to 221 |
| 0.1.0 | 3 | 353 | 254 to 570 |
| The baseline | 3 | 2,001 | 1,568 to 2,410 |

On one 32-core machine, three runs gave 102, 114 and 157 ms against 137, 173 and 189 ms for 0.2.0. Eight networks on 8 cores have a median of 0.9 s,
where 0.2.0 has 12 s on a disk and 27 s on tmpfs. But 24 networks on those 32 cores did not gain: the medians were 3.9, 4.2 and 4.2 s against 2.3, 3.0
and 4.7 s. The new build's runs waited three to twenty times as long for the host's cores. The cause is not known, and no change was tried for it.

## Failures and wrong guesses

- The block pacer's burst was a time, and broke when the interval shrank.
- Grace periods were fractions of `T` with its backoff, so recovery from an outage took 10.6 s. They use the measured value.
- Continuous probes postponed a leader's failure forever under 1 s of delay. Probing stops once a result is recent enough.
- All validators shared a budget of three requests for a gap, and `lie_to_clients` used it up for 3.6 s. Each claimant has its own.
- A cached signature made probes faster than votes. A validator signs again after each proposal.
- Probing as soon as a batch is due added load just when the machine was busy. A probe leaves `0.4 T` before the deadline.
- An outage without a quorum was assumed to form no TC. But a producer reaches both sides of a partition, and ended 30 turns in a minute.
  A faulty leader then used the whole backoff after the heal: 3.4 to 8.8 s in 3 of 8 runs, against 0.15 s in 0.2.0. With small steps
  for failures that no slow reply explains, 20 runs took 0.15 to 1.46 s. A bound of three times the slowest reply broke a network with
  5 s of delay, so it is eight times. The price: a delay that no reply shows takes much longer to overcome.
- A reply could name a probe that was never sent, which made a result as long as the time since the last one.
- The first probe measured the launch, and gave a hostile first leader a second: launches took up to 1.7 s instead of 0.9 s.
- At 300,000 records/s with the leader killed every 5 s, the cores are saturated by repairs, and each uncommitted MiB adds `T` for a hostile leader too.
  [Three changes](#300000-records-a-second) did not help.
- A cap of `1.5 T` + 250 ms on the commit deadline was expected to shorten the gap under forged certificates. It changed nothing,
  because that gap is several hostile turns that each get `1.2 T` for their first certificate. It was removed.
- A disk capped at 3,000 operations a second allows the floor 12 rounds a second, so three rounds take 250 ms before any view change. Probes add
  17 to 26% to the fsyncs. A probe without an fsync would not measure the disk, and was not built.

[The attack](pacemaker-attack.md) has what a coalition then broke.
