# Probes that wait before they leave

## Problem

A leader that is late gets twice a probe's time `d`, counted from the probe. With a block interval `I` of 62 ms on one simulated core, nearly every honest new leader was still probed:
the probe left after 45 to 60 ms, and a first certificate takes 50 to 70 ms. The probe costs as much CPU time as a round. So it delayed that certificate to 80 to 110 ms,
measured the round and raised the base timeout `T`, and sometimes deposed the leader.

The simulator ran 100 validators at 20,000 records/s, half of the seeds with the behaviors of `game` and half with those of `hostile`. "Slow" has pairings of 1.1 ms, as without AVX-512, and reproduces
the real p50 and CPU time per block. "Fast" has three quarters of those costs. `L` is the highest latency of an incident with failed turns.

## Change

The second `d` is for votes that are ahead of the replies. A quiet machine has none, and spends that time idle. So the producer now waits first and probes afterward, for three quarters
of the shortest of its last eight probes. The leader still has `2 d` from when the probe was due. No view ends earlier than before for the same `d`, so the argument for liveness is unchanged,
and so is the deadline that `slow_leader` computes.

The table has a prototype that waited for the whole time of that probe.

| Simulated, before; after | Probes per turn | Honest leaders deposed | First commit of an epoch (ms) | Mean `L` (ms) | p99 (ms) |
|---|---|---|---|---|---|
| One fast core, `I` = 62 ms, 24 seeds | 0.90; 0.38 | 23; 7 | 122; 104 | 434; 382 | 420; 351 |
| One slow core, 82 ms, 16 seeds | 1.04; 0.45 | 4; 0 | 155; 122 | 565; 529 | 595; 476 |
| 4 fast cores, 17 ms, 24 seeds | 0.44; 0.32 | 1; 1 | 24; 24 | 96; 96 | 80; 79 |

In the second row a leader and its next three successors had the product's priority, which the simulator gives only to the leader and only from its second input.

With the whole time, a view ends at the quorum's last reply, and the leader has no time to report a certificate. A launch's slow probe, cut to a bound, made the next failed turn longer, so such a probe now gives no delay.

## What failed

| Variant, on one fast core unless stated | Result |
|---|---|
| The leader gets `1.5 d` | `L` 410 instead of 434 ms, but 29 instead of 23 honest leaders deposed |
| Probes of up to `0.9 I` do not raise `T` | 42 deposed |
| The first certificate is due after `1.6 U` instead of `1.2 U` | 2 deposed and `L` 367 ms, but each failed turn is longer wherever the round is short |
| Learners from a view's second block on, with or without the ramp at its end | 66 and 64 deposed; on 4 cores `L` 104 and 98 instead of 96 ms |
| The pacer stretches from `0.8 I` by a factor of 2, or never | No difference on one slow core at 82 ms. At 62 ms the p99 was 780 and 709 against 667 ms. |
| A longer wait after validators have timed out by themselves | No difference |
| `0.6 T` for the first commit and `U` for the first certificate, on 4 fast cores | 2 ms less per failed turn |
| Half of the slack, on 4 fast cores | `slow_leader` then held almost no proposal, for a cause that was not found. That would test less, so the slack stays. |
