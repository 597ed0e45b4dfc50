# The validators' CPU time without AVX-512

## Problem

A block cost the validators 33 to 40 ms, where the floor takes 10, and only the votes' part had been profiled on a CPU without AVX-512.

## The profile

`perf` sampled the network's cores with call stacks, kernel included, from a build of `c5d2634a` with frame pointers and `WILDGATE_DISABLE_AVX512` set. The machine is a Zen 4 EPYC virtual machine
whose other cores were fully loaded, so a block took a third to twice as long as on a quiet one. The figures are percent of the busy time. The last column already has the first two changes below.

| Cause | One core, `game` | One core, `hostile` | 4 cores, `game` with readers |
|---|---|---|---|
| The gateway, the operators and the supervisor | 34.6 | 30.5 | 18.8 |
| The write and the fsync: the kernel; the log's own code | 11.0; 2.3 | 12.3; 2.9 | 12.1; 3.1 |
| TCP; polls with their context switches | 6.3; 3.2 | 6.9; 3.8 | 10.0; 4.6 |
| The driver, the state machine, encoding and the allocator | 12.1 | 13.8 | 16.0 |
| Signatures: votes; replies to probes | 4.2; 1.1 | 6.5; 0.7 | 7.1; 0.8 |
| The voters' commit checks, scheduled or for a read | 4.5 | 5.2 | 5.5 |
| Pairing checks that messages cause | 2.3 | 2.1 | 1.4 |
| The leader's sum, check and hint | 1.5 | 2.5 | 2.2 |
| The beacon's checks | 5.5 | 4.1 | 1.9 |
| Erasure code and shard hashes; the cipher | 2.7; 1.3 | 1.6; 1.2 | 1.2; 1.4 |
| Main threads: reports, wake-ups and reads; the check for damage | 4.6; 1.2 | 4.5; 1.2 | 13.7; 0.3 |
| Sealing | 1.5 | | |
| The validators' ms per block | 74 | 47 | 40 |

Per block of `hostile`, the voting threads made 108 polls, 76 fsyncs and 287 context switches, and the leading threads 67 polls.

## Changes

| Change | Own gain |
|---|---|
| [BN254 with AVX2](curve-in-doubles.md) | In six pairs of networks on the same cores: the leader's sum takes 3 to 32% less, and its check 9 to 26%. A vote's signature took 18, 6, 4 and 3% less, and 1 and 12% more. |
| Each uncommitted height adds a block interval to the no-commit timeout and to the periodic check, up to 2.5 s | A voter at full rate checks once per epoch of up to about 80 ms blocks, instead of twice. With AVX2, the scheduled checks of `game` on one core fell from 875, 911 and 916 samples to 352, 359 and 334. |
| The intervals between samples of the round trip have a random factor | All validators had made their 100 system calls in the same block, at 1, 2, 4, 8 s and so on: about 11 ms in one sampled case. Not timed alone. |

The first two together, in a build without the limit of 2.5 s and without the generator's stored lines:

| ms per block | Before | After |
|---|---|---|
| Healthy at 82 ms and 5,000 records/s, both builds on the same two cores, on tmpfs | 30.2, 29.2, 31.1 | 27.0, 26.2, 29.0 |
| The same with the final build, which has all three | 30.1, 30.7, 31.3 | 27.3, 28.1, 31.2 |
| `game` for 30 s on one core each, side by side, seeds 84 to 86 | 49.0, 51.3, 56.7 | 47.8, 47.3, 55.9 |
| The same: p99 (ms); leader turns | 795, 682, 2,282; 9, 8, 9 | 1,110, 633, 1,493; 10, 8, 7 |

In the `game` runs the host left no reserve, so they show no gain in the p99. On those separate cores the vote's signature was not faster either: 1,227, 1,094 and 1,105 samples against 1,078, 1,022 and 909, with up to 7% more blocks.
It gains far less in a network than in a loop. Whether cold caches or the vector units' other thread cause that is not known. It is kept for its gain in a loop and in the better pairs.
If a quiet machine shows none, remove `avx2/multiplication.rs`.

**The extension** counts only heights that a check would commit, and for the timeout only those of the current view. So it lengthens no view without certificates. A leader that forges them keeps
a view up to 2.5 s longer, if no producer deposes it. The first version had no limit but the 80 deferred heights. At an interval of 120 ms the committed height then lagged by nearly 10 s, which a test noticed.

## Not built

| Lever | Estimate, in percent of the core | Why not |
|---|---|---|
| Learners in hostile turns | 3 on 4 cores | A hostile leader can always ask all 99. Behaviors that did not would be easier on the network than a real attacker. |
| Learners in a view's first blocks | 0.5 | Hostile voters could force a fallback into the shortest deadline of an honest leader. |
| Votes with their `y` coordinate | 0.7 | A `Vote` is also stored in proofs of misconduct and packed by relays. |
| Reports with only the changed counters | 0.7 | They run at a low priority. Fewer reports would make a run's counts of hostile actions older. |
| A timer descriptor instead of each poll's timeout | 0.5 | |
| The forecast of leaders without hashing the epoch's blocks again | 0.3, all in one block per epoch | |
| A huge page for each heap | 2 | 100 MiB per network. `glibc.malloc.hugetlb=1` gave these small heaps no huge page, so the gain is unmeasured. |

## What stands in the way

The disk, TCP and the polls are a third of the validators' time, and curves a fifth. The own code is another quarter, and none of its functions has 1% of the core apart from the returns from the kernel and copies.
Functions of one instruction show 0.6 µs per vote, which points to the first access to a private page after a context switch. A voter resumes nearly four times per vote, so fewer sleeps would gain most.
