# The pace of a beacon backlog

## Problem

A long backlog had [a fixed pace](beacon-load.md): 16 rounds in 10.5 s. That was wrong in both directions. An idle machine needed 134 s after a 10-minute outage,
and `bench` gave up on the draws. On one core, two runs had a p99 of 3.2 and 3.3 s in the minute of the recovery, with up to 33 honest leaders deposed.

All runs have 100 validators, 33 of them hostile, and 20,000 records/s on one core of an 8-core virtual machine, with two to four networks at once.

## The cause

We sampled each thread's CPU time every 2 s around the end of a 10-minute outage, on four machines.

| Idle time before the end | Worst p99 of 2 s in the recovery |
|---|---|
| 50-58% | 427 ms |
| 36-54%, two machines | 508 and 814 ms |
| 4-23% | 7.2 s, with 112 honest leaders deposed in the run |

So the length of the outage is not the cause: a 200 s outage reached 6.7 s on the slow machine, with 24-38% idle before it. A full preview costs 1.4 to 2.5 s of CPU time, which
the pace demanded within 5.8 s. Without that much idle time, each validator repeated its check on the voting thread while the idle thread still ran. Blocks then missed their deadlines,
and view changes took more CPU time. Hence the recovery fed its own overload.

The other suspects were not it. The gateway's reads of the draws take about 0.5 s per 16 rounds, but began only after the collapse, and elsewhere left the p99 at 300 ms. The gateway does no work for a draw
that nobody reads. Steal time was below 1% in the collapse, although the same work took nearly twice the CPU time on that machine.

## Options

| Option | Why not, or why |
|---|---|
| The gateway reads the idle time from `/proc/stat` | It sees neither other machines nor a container's quota, and the simulator has no such file. |
| The pace follows the commit latency | It reacts only once ordering has waited, and hostile leaders control it. |
| Validators report a fallback, and the window shrinks until one does | Probing for the limit causes the harm. |
| **Validators reply when their check on idle time has passed** | It measures the work itself, where it runs. It costs 100 small messages per preview. |

The preview ends when all have replied, or at twice a quorum's time: if 33 reply falsely at once, a quorum holds half of the honest ones. Silent validators cost the same factor.

## Steps

Simulated p99s are of a 10-minute outage on one core, against 311 ms without one.

| Step | Result |
|---|---|
| Replies, with the next spread at half the last one plus 4 median durations | Simulated: 377-416 ms, and 45-49 s. Real, 120 s outage: worst 2 s at 1.0 and 2.1 s, at the first preview, where operators took 10-14% of the core. |
| End a preview after a pause in the replies | Dropped. One simulated run had 1.1 s, probably because a change of epoch, which leaves no idle time, looked like such a pause. |
| Operators hold their own backlog while a gateway requests old rounds, and the timeout is 8 windows instead of 3 | Simulated: 332-476 ms. With 8 medians, 325-345 ms, against about 330 for the fixed pace. |
| The newest round's check at nice 19, so that it preempts the backlog's | Dropped. Worst 2 s on four machines: 520, 462, 2003, 1135 ms, against 388, 460, 749, 695. |
| A target of 48 medians, a first spread of 5.25 s for a full preview, and operators at nice 9 | Not measured apart. Simulated: 363 ms and 44 s. An idle machine still needed 37 s, with 1 core or 4. |
| Keep the measured spread across a partial preview | Those 37 s came from the checks outrunning the operators: each partial preview reset the spread. |
| Send the open preview to a validator that connects | After a loss of the quorum, draws otherwise waited for the 21 s timeout. |

The voting thread also joined the idle thread once that had a result, which could block until the core was idle. It now reads the result without a lock. No run was traced to that.

## Result

Three machines, with the control runs at the same time or alternately. The first four rows precede the change for partial previews.

| Case | With the outage | Without |
|---|---|---|
| 10 minutes: the last minute's p99 (ms) | 622, 1207, 365, 375, 355, 4805 | 796, 1811, 562, 424, 438, 648 |
| Honest leaders deposed in those 11 minutes | 0 to 2 | 0 to 11 |
| 30 s: p99 of 18 runs, median and range (ms) | 434, 322-1139 | 515, 351-1360 |
| From the end of 30 s until the draws are ready | 3.1-4.3 s in 21 runs; 6.9, 14.9 and 28.7 s | |
| Final code, 30 s: p99 (ms) | 359, 357, 633, and 2640, 1877, 6062 | 389, 399, 566, 343, 414, 707 |
| Final code, 10 minutes: the whole run's p99 before and after the last minute (ms) | 387 to 389, 416 to 408, 544 to 591 | |
| Final code, no load: from the end of 10 minutes until all draws are checked | 18 s on 4 cores, 33 s on one | |

The misses are the 4805 ms, the three late draws and the three runs above 1.8 s. All but the 6.9 s fell into the same few minutes, in which two 11-minute runs on each of those machines
ended and audited their logs on the same disk. That fits [the cause](#the-late-draws) of the late draws. A 10-minute run on a fourth machine, without such neighbors, had at most 485 ms
in any 2 s of its recovery.

## The late draws

The simulator reproduced them. The 10 rounds of a 30 s outage are one preview, whose timeout was 20 s, and whose checks moved to the voting threads only from
8 s on. So the draws waited for idle time as long as there was none. Silent validators doubled any shorter wait, since a preview ends at twice a quorum's time.

A preview that is not full, and so ends its backlog, now has a timeout of 1.4 windows instead of 8. A token bucket limits such previews to the share of the
CPU time that the long timeout has. The table gives the time until the draws are ready, and the p99 of the 12 s after the outage, over 3 seeds on one simulated core.

| The core | p99 without an outage (s) | 8 windows | 1.4 windows |
|---|---|---|---|
| 58% busy | 0.31 | 3.3 s; 0.33 | 3.3 s; 0.32-0.35 |
| 79% busy | 0.44-0.46 | 5.1 s; 0.47-0.50 | 4.6 s; 0.43-0.50 |
| 79% busy, 10 silent validators | 0.47-0.61 | 8.7-9.2 s; 0.47-0.53 | 4.7 s; 0.46-0.53 |
| A third more load than that | 0.61-0.65 | 13-16 s; 1.5-2.0 | 4.9-5.4 s; 2.1-3.1 |
| Half of it, beside a busy neighbor, at 2,000 records/s | 0.71-0.80 | 21 s; 1.1-1.2 | 5.8 s; 1.2-1.9 |
| The same at 8,000 records/s, which overloads it | 1.2-1.5 | 21-22 s; 1.7-2.2 | 6.7-7.4 s; 3.3-4.1 |

The last three rows are a real trade-off: the checks take 0.54 s of CPU time that the core does not have. Timeouts of 1.75 to 4 windows cost ordering about as
much there, and only delayed the draws. Running all checks on the voting threads, evenly over 1.25 windows, avoids their repetition, but raised the second row's
p99 to 0.7-0.8 s and gained nothing in the others.
