# What a grinding leader gains

This describes format version 1. [Time from the writers](time-from-the-writers.md) removed the choice of old rounds and of `missing`.

## Problem

An epoch's leaders are seeded with the beacon state at its first height. The outgoing leader decides that state,
through the entries that it includes and through `proposer_time_ms`. It can choose the latest round, `missing`
(the rotation), or any published round that is not yet committed. A hostile one picks a seed whose first leader is
hostile too.

## Experiment

`cargo test -p wildgate-simulator --test simulation grinding -- --nocapture` runs 4,000 epochs of the production
`Schedule`, with 33 of 100 validators hostile. After an honest first leader the seed is random. After a hostile one it
is the best of `k` seeds, one of them `missing`. This is a model of the choice, not a run of the cluster, and it
favors the attacker: every hostile leader keeps its turn to the end of the epoch. None of the 14 behaviors grinds.

The two-state Markov chain predicts a share of `p / (p + (1 - p)^k)` with `p` = 0.33.

| Choices `k` | When | Hostile share of first attempts | Model | Longest hostile run, in epochs |
|---|---|---|---|---|
| 1 | No grinding | 32.4% | 33.0% | 7 |
| 2 | The latest round or `missing` | 41.6% | 42.4% | 11 |
| 3 | One more uncommitted round | 51.0% | 52.3% | 18 |
| 5 | | 70.2% | 71.0% | 45 |
| 11 | Ten rounds released after a 30 s outage | 95.8% | 96.4% | 474 |

## Decision

The schedule stays as it is. With a healthy beacon the gain is 9 to 19 points. The last two rows hold `k` constant,
which overstates them: a gateway submits overdue rounds in its batches, and a leader that omits those is deposed. A
leader that wins a turn this way gains little, because it keeps the turn only by committing batches within the work
deadline, and no draw depends on who leads.

Seeding from the rotation alone would remove the choice, but the product is meant to exercise beacon-driven leader
selection. It was not built as an alternative.
