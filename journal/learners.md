# Asking only a quorum and a margin for votes

## Problem

A follower's block is a wake-up, a direct write, an fsync, a signature and a send, with cold caches. On 4 cores with game traffic on a disk, the voting threads' time was 40% kernel, 7% signing,
7% pairings, 10% the allocator and the rest in no function above 1%. [Earlier work](validator-resources.md) found no local change worth more than 2%. Only fewer votes can gain more, and 32 of 99 are never needed.

## Options

| Option | Decision |
|---|---|
| The leader delays ordinary proposals and sends several at once | The recipients would still sign, fsync and reply. |
| The others get no blocks until the turn ends | Their reads would be seconds behind, and all would repair their shards. |
| A learner defers certificates without a vote, and verifies one when it is asked again | That needs a second kind of deferral, and 29 pairing checks at each fallback and at each turn's end. |
| **A learner records each block as a vote that was lost** | Chosen. The voting rules and the safety argument stay as they are. |

## Wrong first versions

- **The fallback came after twice the previous block's voting time.** Five hostile voters could then double each block's time without ever causing one. It now follows the turn's first three blocks, which all validators vote on.
- **A late voter counted as faulty until its vote arrived.** That vote restored it, so the same five could cause every fallback. Lateness now counts for the whole turn.
- **Only a fallback made a voter late.** `slow_leader` votes half an interval late, just within the fallback's time. With 22 such voters among the 70, a simulated round took 20 ms instead of 7, the pacer stretched the
  interval to 51 ms, and an honest leader was deposed. A vote is now late after 1.75 times the median vote's time, which hostile voters cannot raise.
- **Hostile leaders had learners.** Bundles bypassed the code that edits or drops their proposals, and a scripted attack no longer took place. They now send to all, so their turns gain nothing.
- **Signers were remembered for 64 blocks.** A learner would be unproven after one turn, and the voters would never change. It is now 200 blocks in networks with learners, and one unproven validator votes in each block.

## The fsync's delegation

On one saturated core every fsync takes over 30 ms, nearly all of it in the run queue. That started the [delegation](fsync-method.md#the-writeback-throttle) that is meant for a throttled disk. Its thread switches
and two reads of `schedstat` per vote were about 4% of the core, or a tenth of the validators' time. The 30 ms now exclude the wait for a core, and the file stays open. The case of 24 networks on one disk was not run again.

## Results

Three healthy networks ran at the same time on the same 4 cores of a busy host, on a disk, at 20,000 records/s and an interval of 50 ms, for 10 s. The build had the first version's fallback.

| Build | CPU per block (ms) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Before | 47.6 | 143 | 417 |
| Staggered checks, the delegation's fix and other work since | 42.5 | 121 | 273 |
| And learners | 40.4 | 129 | 271 |

That is one run, and 5% where the prototype had 9 to 13%. On cores that tests saturated there was no gain (49.5 ms for both). The guess is that noisy voting times use up a turn's fallbacks.
In the simulator, 150 of 170 blocks or more have at most 71 followers that vote.

The same build ran `hostile` on one core each, side by side on tmpfs, at an interval of 80 ms for 15 s. Learners lower the CPU time. Two runs show no gain in the p99, and the leader's retained shards probably cost the memory.

| Seed | CPU per block (ms), without and with | p50 (ms) | p99 (ms) | Memory (MiB) |
|---|---|---|---|---|
| 5 | 42.5, 37.5 | 164, 157 | 555, 481 | 176, 181 |
| 7 | 38.1, 35.7 | 158, 155 | 207, 325 | 165, 185 |

A block still costs about twice the floor's 14 to 18 ms. The idle network and its writes were not measured.

## Review

A second reader found no fault in safety or liveness, here or in the [staggered checks](staggered-checks.md). The default seeds have 4 to 10 validators and so no learners. With learners forced on,
all invariants held in 13,000 such seeds and 1,500 at 19 validators, and as built in 260 at 52. Two in five random seeds now force learners on, which found a panic at 4 validators.

The review's other findings are fixed:

- The check of durability counted a block that was merely sent in a bundle. A vote on an invalid certificate now needs its parent's shards on the voter's disk.
- In `forged_chain.rs`, only 68 of 99 validators deferred the forged chain. Its leader now has no learners.
- A higher certificate with a forged parent could displace the commit's own in a producer's sync info, and a learner in an older view dropped bundles.
- A healed validator led without learners until it restarted.
