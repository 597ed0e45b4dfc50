# Staggering the voters' commit checks

## Problem

All voters ran their pairing checks in the same block: once for the certificate of an epoch's last height, once for the next one, and again when the no-commit
timer expired or 80 heights were deferred. At an interval of 15 ms, a trace showed such a round at 30 ms instead of 9, and a probe in nearly every epoch. On one core the
timer's checks stalled commits for about 150 ms, 4 s into each turn. In a profile of game traffic on 4 cores, these pairings were 7% of the voting threads' time.

The two checks at an epoch's end were a rule for liveness: a vote above the last height vouched for that height's commit, so one certificate showed that the next leaders were known.

## Options

| Option | Decision |
|---|---|
| Only a designated subset checks in that block | Every quorum must contain an honest checker, so the subset has `2f + 1` members. That saves a third and leaves the burst. |
| Check before the epoch's end | The commit that ends the epoch does not exist yet. |
| Keep the rule, at a later height | A timeout certificate between the two heights would split the validators over two views, so the producer must treat the leader as outgoing from the first height anyway. The second threshold then adds nothing. |
| One check per 64 blocks, with 68 trailing blocks | The prototype. The leader is then always outgoing, and the next leaders are known a whole turn ahead. |
| **Drop the rule, and check over 16 of 19 trailing blocks** | Chosen. About 6 validators check per block, with one combined check instead of two. A turn still has 64 blocks. |

## What relied on the rule

The prototype only deferred the certificates. Three parts then trusted a certificate whose block can carry a forged one:

| Part | Failure | Change |
|---|---|---|
| Sync info omitted the commit's certificate beside a higher one | A validator in the next epoch could not prove that to the others. | It includes both until it has a certificate of the new epoch. |
| A validator fetched the commit from peers that showed such a certificate | After a restart of all validators, each would wait forever for a commit that nobody has. | It requests only a missing block. |
| The light client started the next epoch on it | The producer would know no leader, and leave the view to the slow path. | It needs the commit in its own chain. |

Each has a test in `timing_rules/epoch_end.rs`. The simulator checked the old rule, and now checks the new invariant on every honest timeout. [The protocol](../docs/protocol.md#deferred-verification) has the argument.

The periodic check counts from the validator's last commit of any cause, and not from the view's start, which all validators share. A check that finds nothing also restarts it, or all validators
would be overdue together after an outage.

## Results

In the simulator, the busiest 20 ms around an epoch's end have 8 checks instead of all 99 voters'. No timing on an idle machine isolates this change.

It made one case worse by itself. At the end of a beacon outage on a simulated core that is 79% busy, all of 8 seeds missed the test's bounds, with a p99 of 0.5 to 1.8 s against 0.33 s. The guess is that
the later change of leader falls into the backlog's checks. With [learners](learners.md) the 4 seeds that were measured had 0.32 to 0.44 s.

## The beacon's checks: not changed

They take about 1.8 ms per validator and round, or 0.06 cores, and are already staggered over 0.55 s on idle CPU time.

| Option | Why not |
|---|---|
| A window of 2 s | Every draw under load would be 1 s later. |
| `2f + 1` validators check each round | Sound, but it saves only a third, and a voter could store a false entry. |
| An AVX-512 IFMA pairing for BLS12-381 | By the gain on BN254, an estimated 0.02 cores, for several hundred lines of arithmetic. |
| Cancelling the idle thread's check at the fallback | On a saturated core the profile had 5.6% in that thread and 3.9% in the voting threads' checks, so some ran twice. Worth trying. |

## A test at its bound

Against `raise_deadlines` with five producers, seed 1 had a p99 of 0.91 s before this change and 1.03 s after it, with a bound of 1 s. That case [already exceeded 1 s](scarce-cores.md#raised-deadlines) in about one seed of five.
Seeds 2 to 5 had 0.57 to 0.74 s before and 0.61 to 0.66 s after; seed 7 had 1.31 s after, and was not run before. The cause of the difference was not isolated.

## The audit kept the old rule

Before this change, voters always verified the certificate of an epoch's last height, and the audit required that one to be valid. A hostile leader could now commit a forged one there.
`audit` and `export` then failed on a correct chain, and `retain` removed nothing more. The simulator runs no audit, so only a history check found it, with epochs of 8 blocks and 100 validators.

The audit now treats that height like any other: the commit proof covers it through the hashes. The leaders depend on the committed blocks alone, so nothing else needed that signature.
