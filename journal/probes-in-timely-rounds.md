# Probes in timely rounds

## Problem

On a machine where a block costs 44 ms of CPU time, failed turns held most of the slowest 1% of records, and honest leaders were deposed on one core. `I` is the block interval,
`T` the base timeout, `U` the round timeout, `R` a round of votes and `d` the time of a probe.

A temporary patch logged each turn's probes, certificates and commits in the producer. The simulator ran 100 validators at 20,000 records/s, half of the seeds with the behaviors of `game` and half with
those of `hostile`. Epochs had 32 blocks, which doubles the failed turns, so the p98 stands for the p99 of a default network. It is the geometric mean of 32 seeds, of 12 s on 4 cores and 45 s on one.
The slow machine has 1.5 times the default costs on 4 cores and 1.1 times on one, and the fast one 0.8 times. Variants draw different leaders after their first difference, so the p98 has a noise of about 5%, and the mean times of turns are steadier.

## Where the time went

| Slow machine, 4 cores, 16 seeds | Mean (ms) | Floor (ms) |
|---|---|---|
| A failed turn | 51 | 25, or `2 R` |
| An honest successor's first commit | 62 | 25 |
| The first commit of an epoch's first leader | 44 | 25 |

The first guess was that a raised `T` made failed turns long. But with `T` held at its minimum, 182 instead of 10 honest leaders were deposed, and the p98 rose from 137 to 237 ms.

**Nearly every new honest leader was probed.** The probe left 16 ms into a turn, and a first certificate takes 17 to 35 ms there. A probe costs as much CPU time as a round, so it delayed that round by about 8 ms.
It also measured the round, which raised `T` to 40 or 50 ms. If the certificate came later than `2 d` after the probe, the leader was deposed, and its successor had a larger backlog.

## Changes

Each row adds to the one above it. The cells have the p98, the mean time of a failed turn and of an honest successor's first commit in ms, and the honest leaders deposed.

| Slow machine | 4 cores | One core |
|---|---|---|
| Before, 16 seeds | 137; 51; 62; 10 | 719; 171; 238; 62 |
| The [prepared successor](leader-change-cost.md#the-successors-start-built-and-reverted), 16 seeds | 121; 52; 60; 7 | |
| And no probe while validators time out by themselves; 32 seeds from here on | 118; 50; 60; 16 | 669; 171; 234; 90 |
| **And the probe leaves at the deadline, not `0.4 U` before it** | 108; 50; 54; 3 | 485; 170; 208; 17 |
| Instead, it waits for as long as recent first certificates took; not kept | 108; 53; 54; 0 | 418; 173; 188; 8 |

- **The later probe** is most of the gain. By itself, in 16 seeds, it gave 102 ms and no deposed leader on 4 cores, and 504 ms and 16 on one. On the fast machine it gains nothing: a failed turn takes 4 ms longer on 4 cores, and the p98 stays at 61 or 62 ms.
- **The prepared successor** adds little to that on 4 cores. On one core it took 504 to 433 ms and 16 deposed leaders to 3, since the backlog is verified before the turn starts.
  With real processes on 4 cores, the successor proposed 2.0 instead of 5.1 ms after the timeout certificate, and had its commit after 17.7 instead of 20.7 ms. The tests that had forced its revert now pass.
- **The wait for timeouts** removes a useless probe from a fifth of the failed turns: it had left while the last timeouts were arriving, and the successor paid for it. Without it the fourth row has 109 and 496 ms, so its gain is within the noise.
- **The measured wait** halves the probes on one slow core, and changes nothing on the fast machine. It waits 1.75 times the median time to a first certificate in the last five turns, and at most `I` beyond the deadline.
  The commit "Let a probe wait for as long as recent leaders' first rounds took" passed all simulator tests on one base. On the next, `two_early_operators_make_more_draws_known_and_each_is_late` counted 171 against 90 known draws in its one seed,
  and requires twice as many. That is probably a different sequence of random draws, but it was not traced, and the gain had not been shown with real processes. It is worth another attempt.

With five producers under `withhold_certificate`, an honest leader had been deposed in the first few seeds. With the fourth row, none was in 100.

The delay of the probe is shorter in proportion below 100 validators, where a probe costs little. Without that, 4 validators replaced a new leader after 86 ms, against a test's bound of two intervals, and
with the measured wait recovered from twelve pauses in 5.2 s, against 5 s. It also does not grow with a raised `T`: otherwise silent leaders after `raise_deadlines` had a p99 of 1.04 s.

## Real processes

The real gain is smaller than the simulated one. The figures are for the fourth row or its prototype, and the last row was not timed with real processes.

| p99 (ms) | Before | After |
|---|---|---|
| EPYC, with other changes: `game`, one core | 689, 926, 386 | 344, 990, 626 |
| `game` with readers, 4 cores | 99, 92, 83 | 93, 92, 93 |
| `hostile`, 4 cores | 91, 95, 84 | 96, 88, 106 |
| Xeon, epochs of 32 blocks: `game`, one core of which another program takes half, side by side | 696, 1,286, 1,929 | 860, 1,002, 938 |
| The p99.9 of those runs | 938, 2,370, 2,656 | 1,159, 1,278, 1,116 |
| Their longest gap | 495, 1,092, 760 | 483, 557, 469 |
| Their honest leaders deposed, and turns | 7 of 66 | 3 of 63 |
| Xeon: `game` with readers, 4 cores of which another program takes a third; p99, p99.9, longest gap | 81, 128, 105 | 80, 136, 158 |

So three runs on the EPYC show no gain. They were not traced. On the Xeon's 4 cores, first certificates took 9 to 22 ms, so far fewer met a probe than in the simulator.

## What failed

Each variant also had the prepared successor, except the one with the mean latency.

| Variant | Result on the slow machine |
|---|---|
| Each turn is probed at the least `T`, and only the latest probe counts for its start | 175 ms and 33 deposed on 4 cores, against 121 and 7: more probes met honest rounds. |
| The same on top of the measured wait | No difference |
| The wait is 2 to 3.5 times the round that `U` derives from the mean latency | 105 to 126 ms on 4 cores, against 102 with the probe at the deadline |
| The periodic probe waits too | 112 and 461 ms, against 108 and 418 |
| The leader gets `1.5 d` after a probe, not `2 d` | 3 to 5 ms less per failed turn on 4 cores. With an earlier first deadline as well, one core deposed 28 leaders instead of 3. |
| It gets only `d` if no validator has a proposal | 2 ms less per failed turn, and no change in the p98 |
| The next epoch's leader is a standby during the last trailing blocks | Nothing on 4 cores, and 76 deposed instead of 17 on one. The cause was not traced. |

A child block at once after each block was only calculated. At the same rate of blocks, gaps of `R` and `2 I - R` leave the highest latency at `2 I + R`, with as many records near it. They lower only the mean, by a tenth.

## A forged certificate ended the trailing blocks

The new timing made a seed of `view_sync` fail, with a leader that entered its view 9.5 s late. A timeout certificate below the proven view was not verified, but it still ended the
[wait for trailing blocks](round-timeout.md#trailing-blocks). So a forger moved two voters into the next epoch, and the outgoing leader had no quorum. Such a certificate from a validator is now verified.
A coalition with a real one can still split the voters in that way, until the producer's deadline.

## What stands in the way

On 4 slow cores a single failed turn still gives about 120 ms: the oldest record's age, 25 ms until the probe, `2 d` and the successor's two rounds. Every part but the first scales with the CPU time of a round.

| After | The failed turn; its successor (ms) | Cause |
|---|---|---|
| `forge_records`, `forge_beacon`, `timeout_flood` | 23 to 30; 46 to 51 | The turn ends without a deadline. |
| `silent`, `stall_leader`, `censor`, `equivocate`, `withhold_data` | 48 to 58; 41 to 49 | The deadline and `2 d` |
| `hide_block`, `invalid_signatures`, `withhold_certificate` | 44 to 58; 69 to 76 | Probably the successor's voters, which fetch a parent or verify a certificate |

Two or more failed turns in a row are a quarter of the incidents, and over half of the time that records spend above 100 ms. A probe that meets the first leader's own round raises `T` for the second.
