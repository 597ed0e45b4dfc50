# Bursts on a slow core

## Problem

With `game` on one core, the Xeon had a p99 of 230 to 280 ms, and the EPYC 630 to 870 ms at a core that was 82% busy. Nobody knew which checks the slow blocks held.

## Method

A real-time thread took a share of the Xeon's core, in periods of 0.9 ms, and its CPU time confirmed that share. A temporary patch logged each input of each validator with its
CPU time, and `perf` sampled the core; a script summed both between consecutive proposals. The runs of one row were side by side and last 55 to 60 s, so they include the end of the beacon's outage.

- **The shared disk stalled for 150 to 400 ms,** so most runs used tmpfs, with 42 to 48% of the core taken instead of 33%.
- **The host's speed changed by a fifth within minutes.** Near saturation that changes the p99 by a factor of five, so one pair of runs proves little. The counts of checks are reliable.
- **The EPYC turned out to have no AVX-512.** The last runs had the vector code off, which makes a commit check 1.3 ms instead of 0.55.

## What made blocks slow

CPU times are with the vector code.

| Cause | CPU time | When |
|---|---|---|
| The backlog's beacon checks on the voting threads, most of them begun on idle threads too | 370 ms within 1.9 s, and about half of that again | After the outage, while the validators also seal their segments. It set the p99 of most runs. |
| A new round's checks on the voting threads | 80 ms within 0.55 s | Every 3 s on a core without idle time |
| A fallback to the learners, although all voters were equally late | 28 more votes; after 8, all 99 for the rest of the turn | In most blocks of a saturated second |
| A probe | 15 to 20 ms | The same. It also raises the base timeout, and the pacer then stretches the interval to 120 to 165 ms. |
| `invalid_signatures` as the next leader, behind each probe | 66 checks, 30 ms | Once a second |
| Periodic commit checks, when a probe lowered the base timeout and with it their deadline | Up to 65 checks, 46 ms | After the launch, and after each overload |
| A new leader's second proposal, on its predecessor's late certificate | 49 to 96 checks, and a wasted round | After failed turns. This is the round that cost three to six times the usual. |
| An outgoing leader that is replaced before the staggered checks have ended | Up to 86 checks, 74 ms | Mostly with slow leaders |

Most of these feed each other: a burst makes a block late, which causes a fallback and a probe, which make the next block late.

Without bursts, the inputs of a block took 10 of the validators' 19 ms: the votes 3.4, scheduled commit checks 1.6, beacon checks 1.0, bundles 0.6 and the leader 1.3. Hostile messages took 0.5 ms, and
the hostile validators' own logic too little to show. So no behavior was changed. With 11 each of `flood_certificates`, `timeout_flood` and `invalid_signatures`, a block took 22 ms, against 15 for a mix without floods.

## Changes

| Change | Own gain |
|---|---|
| The voting threads' beacon checks descend over the whole window, while the idle threads' ascend. A short backlog's timeout is 2.5 windows instead of 1.4. | The voting threads' rate falls from 0.2 to 0.07 cores for a backlog, and from 0.145 to 0.09 for a round. The worst 3 s after the outage had a p99 of 280 ms instead of 1,290 (seed 2, 42% taken), and 1,770 instead of 13,600 (seed 3, 48%). Both pairs also differ in the next two changes. |
| The fallback to the learners waits for three times the time of half of the votes. | 3 fallbacks instead of 11 in the first of those pairs, and 12 instead of 13 in the overloaded one. A first version with twice that time, alone, had a p99 of 593 ms against 807, and 1,519 against 1,406. |
| A next leader that has forged a certificate is [postponed](postponed-checks.md) like any follower. | Its first forgery still costs 30 ms at once, and the others are spread over a second. Not timed alone. |
| Periodic commit checks follow the shortest no-commit timeout. | No probe makes checks due. Not timed alone. |
| A short backlog's idle checks start over 1.3 windows instead of 0.75. | With 1.5 windows, the recovery's checks took 510 ms of CPU time instead of 680, in one run each with different seeds. No gain showed in the p99. |
| A late proposal is replaced only after a refusal. | A deposed leader's late certificate no longer costs a round and 37 ms of checks, unless a voter has it too. Not timed alone. |

The cost is in the draws. After an outage of 30 s they are ready in 3.1 s on a simulated core that is 60% busy, 4.5 s at 79%, and 7.2 s instead of about 6 without any idle time.
On an idle machine, 60% of a round's checks now run on voting threads, one every 9 ms.

With a third of the core taken and the data on the disk, against the start of the day. The new build lacks the last change, and has the day's other work on the gateway and the probes.

| p99 (ms), seeds 11 and 12 | Before | After |
|---|---|---|
| `game` | 686, 1,304 | 579, 423 |
| Its worst 3 s after the outage | 847, 1,493 | 325, 325 |
| `hostile` | 216, 205 | 222, 209 |

## A test that searched for a failure

`bursts_behind_two_probes_keep_the_bounds_for_every_seed` expected one of 100 seeds to exceed the p99 of 1 s, at 13 s a seed. One in twelve had done so. With these changes and those to the probes it was one of 32, at 1.03 s,
and then none of 24, whose worst was 0.91 s. The search had become minutes long, and could end without a failure, so it was removed. The test of seed 1 keeps its bounds. [A review](weakened-tests.md#the-simulator) then found 2 failures in 100 seeds, and the test has returned to the nightly run.

## What failed

| Idea | Result |
|---|---|
| The pacer stretches the interval to at most 1.25 voting times | Worse in two of three pairs: 430 ms against 237, 2,880 against 1,488, and 1,364 against 1,519. |
| The pacer follows the shortest of the last 4 rounds instead of the median of 7 | Worse in four of four: 751 against 595, 980 against 824, 3,525 against 3,285, 1,193 against 850. |
| The pacer may stretch the interval by a quarter without a probe | Worse in two of two: 748 against 535, and 916 against 744. So the pacer and the default interval are unchanged. A shorter interval was not tried, since the slow machine has no time to spare. |
| A backlog's checks pause during a new round's window | No gain in two pairs. |
| The idle checks of a round start over 0.55 windows | Without the vector code: 213 against 441, 1,160 against 1,104, 1,229 against 1,186. With the fallbacks it exceeds the simulator's bound on simultaneous checks. |
| The checks at an epoch's end are spread over 32 blocks instead of 16 | Better in four of four without the vector code: 260 against 441, 282 against 291, 652 against 1,104, 663 against 1,186. But the largest differences were before the first epoch's end, so they are chance. It also doubles the time in which a failed leader makes all voters check at once. Worth more runs. |
| A voter also defers a certificate for its last vote of the previous view | Written, and dropped: the simulator's checker of deferrals forbids a vote on another branch in between. The argument for safety seems to allow it. |

## What stands in the way

Without the vector code and with 15% of the core taken, `game` had a p99 of 291 and 441 ms. With 30% taken, the core was 83% busy, as on the EPYC, and it had 1,104 and 1,186 ms. **The goal is missed there.**

- **Pairings are then about 8 of a block's 27 ms.** Scheduled commit checks are 3.4 ms. On one core about half of them are periodic, because an epoch outlasts the no-commit timeout. Removing those needs a timeout that deferred blocks extend.
- **The first 3 to 6 s were the worst part of those runs.** All voters verify the launch's two beacon rounds when their blocks arrive, in 100 to 130 ms each, and the next round's window meets the first load. An honest leader was then deposed.
- **Each failed turn still costs 250 to 600 ms,** and three of them hold 1% of a minute's records. After an honest leader's, the learners also fetch and verify their missing blocks, in 20 to 35 ms.
- **The pacer stretches the interval on an idle core,** to 130 to 175 ms for about a second after a burst. The two rules above that shorten this did harm on a saturated one; the pacer cannot tell the two apart.
- **A backlog still costs 3.5 ms per validator,** mostly for hashing and decoding points and for Ed25519, and sealing takes 6 to 8% of the core at the same time.
