# The beacon's share of the CPU time

## Problem

When an outage ended, the operators sent every missed round to every validator, and leaders proposed one per block. Each cost all 100 voters a pairing
check on their voting threads. On one core, with no hostile validator, a 30 s outage raised the p99 from 0.4-0.7 s to 2.2-9.2 s. The simulator had its own
operator, which published no backlog, so no test showed it. Reading found three more sources without a bound: a leader could add an old round to each block, two
operators could repeat false values, and any peer could make the operators compute old rounds.

Unless stated otherwise, the runs have 100 healthy validators and 20,000 records/s on one core of an 8-core virtual machine, with two to four such
networks at once. The machines' speed changed by up to 40% between batches, so compare only within a row.

## A prototype on 0.2.0

Three runs of 40 s each, with a 30 s outage. Without one, the p99 was 400 to 490 ms.

| Variant | p99 (ms) | Verdict |
|---|---|---|
| Unchanged | 980, 1101, 2396 | |
| Validators take only the newest round; the gateway submits those of draws | 494, 537, 539 | Kept. Alone, draws waited 5 to 9 s longer than the outage. |
| That, with the entries paced | 421, 558, 610 | Draws waited 8 to 9 s. |
| That, with one check of all entries when their block arrives | 487, 650, 734 | Hashing and subgroup checks still cost per round. |
| That, with one check of the operators' backlog in a 2 s window | 393, 415, 1255 | The starting point |
| Voters skip the pairing for a writer's entries | 358, 398, 418 | Rejected: two operators, a writer and a leader could commit a false value. |

The prototype verified whatever backlog the operators sent. That is wasted without draws, and absent when operators were killed or discard it. So the
gateway, which knows the draws' rounds, sends the validators a preview instead.

## Steps

| Step | Result |
|---|---|
| Newest round only, previews, paced operators; the previous pacemaker | After 30 s: 623, 733, 3553 ms, against 2935, 7025, 9208 for 0.2.0. On another machine 673 to 1963 in six runs. |
| The same with the new pacemaker | 424, 460, 624, 956, 971 ms, against 414 to 582 without an outage |
| One pairing check for a list, with 128-bit coefficients from a hash | 10 rounds take 2.0 ms instead of 6.6, and 16 take 2.8 instead of 10.6. Operators' signatures add 0.1 ms each round. |
| Precomputed Miller lines for the key and the generator | One round: 0.78 to 0.66 ms, for 39 kB a process |
| Checks on a `SCHED_IDLE` thread, first version | 382, 414, 429, 706, 1694 ms: no clear gain. In the worst traced run the core had no idle time, and the checks ran twice. |
| Checks on a `SCHED_IDLE` thread, with the lines and a delayed backlog | Five pairs: 392, 308, 386, 341, 300 ms, against 561, 397, 300, 324, 303 before, and 414, 298, 339, 381, 295 without an outage |
| The idle thread alone, simulated on a core that is 79% busy | The p99 of each second is at most 410 ms instead of 690 under a healthy beacon. After an outage it is no better. |
| A window three times as long for a backlog above 16 rounds | Simulated, 10 minutes: 9.1 s to 2.3 s on that core. The draws take 134 s instead of 50. |
| The gateway requests such a backlog at the pace of its windows | Simulated, on a core that is 58% busy: 405-501 ms to 320-336 ms, against 308-335 without an outage |
| An operator that ran through the outage paces its pending rounds too | Not measured alone. Before it, an outage of two operators began its recovery with 700 ms in the simulator, and one of three with 370. |

## Result

| Case | 0.2.0 | Now |
|---|---|---|
| One core, 46 s without an outage: p99 (ms) | 611, 749, 848 | 424, 616, and 3322 while an audit shared the core |
| The same with a 30 s outage | 2529, 2963, 2978 | 412, 424, 495 |
| From the end of that outage until its draws are ready | | 3.5, 3.6, 3.8, 4.0, 4.1 and 7.0 s. The last run had a p99 of 2.4 s, and was not traced. |
| One core, 750 s with a 10-minute outage, and without, before the gateway paced its requests | | 419 and 421 ms. The worst 2 s of the recovery had 918 ms. |
| The same with those requests paced, 690 s, on a machine that lost CPU time to its host | Over 22 s | 3152 and 905 ms: a miss. The run without an outage had 10 timeout certificates and 2 s windows too. `bench` failed the other, because draws were still pending when it stopped waiting. |
| 4 cores, 25 s: p99 with a healthy beacon, and with none | | 75, 75 and 75, 74 ms; the beacon takes 0.04 to 0.07 cores |
| One core: a draw's median time under load | 4.7 s | 5.1 s, which is the price of the longer window |

These runs had a fixed pace, which [the validators' replies](backlog-pace.md) have replaced.

Without previews, the simulator's test has a p99 of 0.9 s after 30 s and of 61 s after 10 minutes.

## What went wrong

- **A check costs more than its benchmark.** It takes 0.8 ms in a loop, but a profile gave 2.5 ms per validator and round: caches are cold and sibling cores are
  busy. That is 9% of a core, and the end of a 30 s outage needs about 1.2 s of CPU time within 4 s.
- **The steps of 300 to 450 ms in a healthy run were blamed on the rounds.** They continue through an outage, and are changes of epoch.
- **Idle time alone is not enough.** On a saturated core the thread would finish after the block arrives, and all voters would check at once. Hence the fallback to the
  voting thread, which repeats the work. Nice 19 was not tried: validators wake with `SCHED_BATCH`, which does not preempt such a thread.
- **The goal needs spare CPU time.** The simulated core is 79% busy at this load, where real ones were 40 to 60%. There the p99 after a 30 s outage is still
  0.9 to 1.3 s against 0.36 s, because the draws' 5 s leave no slower pace. The simulator's test therefore runs at 8,000 records/s.

## A leader's entries

| Option | Why not, or why |
|---|---|
| Voters count a leader's entries against a timer | Delayed proposals arrive together, and an honest leader would be refused. |
| An entry must be above the chain's latest round | One far-future round would block all others, and a leader could climb through a backlog. |
| **An entry must be within two rounds of the chain's clock** | It is a function of the branch, and heights could show no other round anyway. |

Stored chains have older entries, so this is a rule for votes alone. Format version 1 has no such clock, and stays without the bound.

## Not built

A proof of equal discrete logarithms could replace the pairing, but by operation count two operators' proofs cost about as much, and a joint one needs
another exchange between operators.
