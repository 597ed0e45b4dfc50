# An idle network

## Problem

An idle network of 100 validators took 0.15 to 0.29 cores, against a goal of 0.12, and kept 5 GB a day, against 4. We counted its blocks in an export, each thread's CPU time and runs in
`/proc/*/schedstat`, and one validator's system calls. Each pair of figures is from two `healthy` networks side by side, on 2 cores each, over 30 or 45 s.

A round of 3 s has nine blocks: the writer's header with the new round, the entry, `beacon_lag` blocks, one that commits those, and two that the idle leader proposes a second apart.

| CPU time (ms a second; runs a second) | At first | With the changes below |
|---|---|---|
| Followers' voting threads | 102; 1,065 | 75; 891 |
| Validators' main threads | 20; 499 | 16; 321 |
| The leader and its successors | 15; 173 | 13; 195 |
| The supervisor | 11; 134 | 9; 141 |
| The gateway | 8; 203 | 8; 205 |
| The operators | 4; 15 | 3; 14 |

## Changes

| Change | Gain |
|---|---|
| [The beacon's pairing with IFMA](beacon-check-cost.md), and one timer for a validator's damage check and its segments | 0.166 to 0.140 cores. The timer's part is the main threads' 0.004. |
| [Learners and staggered checks](learners.md), with which a follower verifies one commit per round instead of three | 0.140 to 0.128 cores, not side by side. `hostile` takes 0.148. |
| A sealed page omits each vote that the previous block implies | A validator's blocks for 330 heights take 30.7 instead of 42.9 kB. With 14.1 kB of empty batches' shards and the gateway's files, that is 3.7 instead of 4.6 GB a day at 2.95 blocks/s. |

With those and a [cheaper vote](cost-of-a-vote.md), `healthy` took 0.124 against 0.161 cores, and `hostile` 0.128 against 0.163. So the goal for the CPU time is narrowly missed.

A read of a sealed page now hashes its 32 blocks. That was not timed.

## Not kept

| Option | Why not |
|---|---|
| No certificate after a block that only keeps the view alive | Built: 0.128 to 0.126 cores, and 0.148 to 0.144 with `hostile`. Followers defer that certificate anyway, and reads would show one height less. |
| The writer's header after the entry, in the blocks of its lag | A round shows `beacon_lag` after the header too, so that saves no block. |
| The header and the entry in one block | One of the two must wait for the other: two more timers, for an estimated 0.005 cores. |
| An idle block every 1.5 s | The same estimate. A gateway that has lost its leader would notice that [still later](bugs/idle-gateway-lags-without-leader.md). |
| The idle blocks serve as the lag, unless a draw waits | Five blocks instead of nine, and an estimated 0.11 cores. But the status and the drand routes would show each round up to 3 s later. |

## What stands in the way

By a profile, the nine blocks take about 0.05 cores, the beacon's checks 0.025 and the followers' commit checks 0.017. The rest is timers and reports. Tokio wakes a thread twice for a timer of a second,
and the gateway's HTTP thread wakes every 10 ms to detect suspensions; each costs about 0.003 cores.
