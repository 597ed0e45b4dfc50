# Why game traffic was slow

## Problem

An outside generator's game traffic gave 0.4.0 a p99 of 0.25 to 1 s on 4 cores and 3 s on 2, with 500 to 660 MiB. No option of `bench` showed that.

## A workload from the description did not show it

The first `bench --workload game` had the described sizes, the quarter of draws, the signatures and the Poisson arrivals, and `scenarios/game.toml` had the combined behaviors.
It gave each draw its own key, as `mixed` does. On 0.4.0 with that generator, three seeds of 25 s on a disk:

| Case | p99 (ms) | Cores | The gateway's | Memory (MiB) |
|---|---|---|---|---|
| 4 cores, with readers | 165, 233, 272 | 2.8 | 0.41 | 352 to 368 |
| 2 cores | 270, 319, 333 | 1.1 | 0.27 to 0.30 | 199 to 208 |
| One core | 689, 914, 1,276 | 0.7 to 0.8 | 0.25 to 0.28 | 209 to 242 |

So the bytes and the draws alone were not the cause.

## Draws on the tables' keys

A second client was written without `bench`'s code, as a game developer would write it: `json.dumps`, 800 connections, and each draw on the key of its table, of which a few are hot.
Single runs of 20 to 28 s on 2 cores and tmpfs, on a busy machine:

| Build | The gateway's cores | The supervisor's cores; MiB |
|---|---|---|
| 0.4.0 | 0.89, 0.89 | 0.12, 0.13; 168 |
| With the trace and its checker | 0.27 | 0.66; 125 |
| And one finding for a key whose hands overlap | 0.30 | 0.09; 100 |

Both were the findings. A bet on a key with a pending draw is a candidate for `bet_after_draw`, and on a hot table every bet is one.
0.4.0's gateway read and decompressed old batches for them, which took a third of a core in its read threads alone. With the validators' 0.65 cores, one core could not keep up.

The checker had moved that work, and made it quadratic: each draw was compared with all pending draws of its key, which were thousands during an outage. It also kept every such bet.

| Option | Assessment |
|---|---|
| Index a key's pending draws by round and parameters | Linear, but every bet and draw of a hot key still stays in memory as a suspected finding. |
| Count the later records as unchecked | Every run under game traffic would be inconclusive. |
| **One suspected finding for the key, and no later comparison** | Chosen, above 8,192 stored draws. Without `scope`, no bet on a key with three draws can be proven late anyway. It gives up proving a later redraw on that key. |

`bench --workload game` now puts its draws on the tables' keys. With it, 0.4.0 shows the outside figures: 3.5 cores and 771 MiB with readers on 4 cores, 1.74 cores and 594 MiB on 2, and a growing backlog on one.
