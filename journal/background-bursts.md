# Bursts of the beacon, of sealing and of draws

## Problem

On one core without AVX-512, the worst seconds of `game` followed the beacon's outage. We sampled the core by thread, and took each block's time until a quorum had voted. In the 15 s after the outage, the backlog's and the new rounds' checks
took 8% of the core, sealing 8 to 10%, and the pages of draws whatever remained, which was 1 to 5%. The core had no idle time, and a quorum took 28 to 69 ms instead of 20 to 24.

The runs were side by side on tmpfs, with debug logs, on a machine whose other cores were busy. *Quiet* is `game`'s traffic with six `timeout_flood` validators and an outage of 27 s.

## Changes

| Change | Own gain | Cost |
|---|---|---|
| [Hints](beacon-hints.md) | The checks after the outage take 5.5% of the core instead of 7.8. A quorum's mean time there, before and after: 44, 30; 69, 62; 28, 23 ms (quiet), and 63, 59; 55, 54; 69, 35 (`game`). | 2 ms per round in each operator, and 5 to 7 ms per preview in the gateway |
| Seals follow the time, over 0.75 of a segment's duration | Validators defer commits, so a rule on the fill made them seal together at a change of the leader. At most 8 to 15 seal in one second, instead of 11 to 36, and sealing takes 6 to 8% of the core instead of 8 to 10. | A seal copies what has followed the segment: an estimated tenth more work in all. |
| A page of old draws yields its core every 64 draws | Such pages added 5.3, 4.0 and 6.2 ms to a quorum's median time, and with the yield 1.5, 3.4 and 7.3. **That is a weak result.** The mean time after the outage fell in all three pairs: 29 to 24, 37 to 33, and 40 to 36 ms. | The draws' median rose by 0, 5.6 and 2.9 s. Their p99 did not. |
| Operators compute 25 old rounds per check window instead of 50 a second | Simulated beside a busy neighbor, 12 seeds: a mean p99 of 332 ms instead of 394, against 259 without an outage | 0.3 s for the draws |
| Operators hold their backlog for 8 windows, and a short preview's spread is 1.1 windows instead of 1.3 | Simulated, together, 8 seeds: 307 ms instead of 329. On a core that is 79% busy the draws take 4.4 s instead of 4.8. | None seen |

With the first three changes, and the votes' code for AVX2, which was not separated:

| `game`, seeds 84, 2 and 3 | Before | After |
|---|---|---|
| A quorum's mean time in the 15 s after the outage (ms) | 63, 55, 69 | 41, 37, 33 |
| The run's p99 (ms) | 938, 1,119, 812 | 662, 825, 446 |
| Hostile turns of all turns | 3 of 13, 4 of 19, 8 of 19 | 2 of 13, 4 of 18, 8 of 18 |
| The draws' p99 (s) | 44.4, 42.0, 42.1 | 42.5, 42.0, 39.4 |

With all changes and the day's other work, on a shared disk and without logs, seeds 84, 84, 2 and 3 had a p99 of 389, 937, 413 and 1,487 ms. Their worst 5 s after the outage had 287, 283, 493 and 377 ms.
The two slow runs had their worst windows before or during the outage, and were not traced.

## What failed

Each had one or two runs. In some, four load generators shared a core and fell behind, so only the quorum's time counts.

| Idea | Result |
|---|---|
| All checks on a thread at nice 19, without fallbacks | No gain: 30 and 33 ms after the outage, against 29 to 43 |
| The idle thread only detects idle time, and a thread at nice 19 then checks, so that no check runs twice | No gain: 29 and 47 ms. With hints, about a tenth of the work is repeated. |
| A round's window of 2 s | No clear gain on the real core. Simulated, 351 ms instead of 394, but every draw would take 1 s longer. |
| A preview's timeout of 2.7 windows | Simulated, 418 ms instead of 394. The worst second was the first, when the operators compute. |
| All reads of old batches at nice 19 | They added 1.1 and 1.4 ms to a quorum, which is less than with the yield. But it would cut every such read to a ninth beside a busy app. |
| Reads and sealing with `SCHED_IDLE` | No better than nice 19, and the sealer holds the log's lock. |

## What stands in the way

- **A change of the leader still saturates the core for about a second.** The background work then adds to it, and probes follow. Two of those four runs still have a window of 5 s above 300 ms after the outage.
- **Sealing takes about 25 ms per validator and segment,** or 6% of the core. Over half is in the kernel, and no function has more than a tenth. With idle time it adds under 1 ms to a quorum.
- **The launch has two rounds in its first second of load:** the gateway's preview of the first, and the second's window. With the preparation of the key they take 170 ms, and some runs have their worst window there.
- **In one traced block all voters checked an entry on arrival,** in 50 ms. Probably the operators were late, and the gateway took the round for one that had had its window.
- **About half of the checks still run on the voting threads,** at 1% of the core, and 2 to 3% during a backlog.
