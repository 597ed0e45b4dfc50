# Postponing followers' certificates after a forgery

## Problem

A forged certificate from any validator cost each honest one a pairing check at once. Each of 33 forgers may send one a minute, which is 0.8 s of CPU time in all. Sent behind a probe, they raised the
base timeout to 370 to 400 ms, and a hostile leader used three times that. `five_producers_keep_the_p99_bound_against_raise_deadlines` passed by 1% without [learners](learners.md), and failed with them.

## Options

| Option | Decision |
|---|---|
| Skip the certificates in timeouts while a view works | No: sync info, status replies, proposals and sync responses carry them too. |
| Skip or postpone all of them while a view works | No: a hostile leader that proposes nothing would switch the rule off. |
| Always postpone them | No: a validator that missed an epoch's end cannot identify the new leader, whose first proposal would wait. `split_views` causes that without any forgery. |
| One budget of failed checks for all peers | No: forgers would make a validator drop honest messages, which has stalled the network before. |
| One postponed check per period | No: 33 forgers could then delay an honest message by 33 periods. |
| **After one forgery, postpone them for 60 s, to the validator's own offset** | Chosen. It equals a bounded delay, so the argument for liveness is unchanged, and a network without forgers is not affected. |

The first version also postponed the first proposal of an epoch, for the voters whose [staggered check](staggered-checks.md) had not yet named its leader. After an outgoing leader
was cut short, that round then waited 0.2 s for a probe. Such a voter now verifies its own deferred commit first.

## Results

Simulated, with staggered checks and learners in both columns, and a block interval of 30 ms.

| Case | Without | With |
|---|---|---|
| Five producers against `raise_deadlines`, 16 seeds: the median and worst p99 | 0.67 s; 1.31 s | 0.62 s; 1.07 s |
| Its highest base timeout, median of the seeds | 372 ms | 268 ms |
| Its deposed honest leaders | 4 of 148 | 0 of 151 |
| 6 and 16 forgeries behind each probe: the highest base timeout | over 90 ms | 51 and 123 ms |

The guess that forgeries were the only cause was wrong. `raise_deadlines` also follows each probe with an ignored message from each member to each honest validator. Those 2,211 wake-ups take
about 0.2 s of CPU time, and the transport's limit of 8 messages a second admits them. They and the five producers' own probes set the remaining base timeout.
