# What is left in a validator's CPU time, memory, disk operations and launch

## Problem

After [the work on the hot path](validator-hot-path.md), a block still cost 1.8 to 2 times its floor. Memory was at its limit of
250 MiB, and a capped disk, busy neighbors, idling and the launch were near or above their goals.

## Method

Figures are from three shared 8-core virtual machines, with 100 validators at 20,000 records/s. One build varies by a third between
minutes, which hides a gain of 2%. So two builds ran **at the same time on the same cores**, and their voting threads' CPU time per
block was compared. Two copies of one build then agree within 0.3% (30.6 and 30.5 ms; 27.6 and 27.6).

## CPU time per block

| Lever | Without, with, in ms | Kept |
|---|---|---|
| **A signature without a scalar exponentiation** | 28.0, 27.2; 28.1, 27.7; 26.9, 26.6; 26.6, 25.9 | Yes: 2% |
| The 296 hottest functions linked side by side, on 120 pages instead of 241 | 30.0, 30.1 | No |
| Huge pages for the heap | 33.5, 33.5; 41.0, 40.5 | No: 75 to 100 MiB more |
| A thread cache of 64 chunks in glibc | 34.1, 34.5; 33.3, 33.3 | No |
| mimalloc | 34.8, 34.3; 41.0, 40.5 | No: 130 to 160 MiB more |
| tcmalloc | 34.7, 34.9; 41.0, 37.6 | No: 490 MiB more |
| Unix sockets, in the floor's program, alternately | 24.2, 22.7; 23.9, 22.4; 23.2, 22.3 | No: 3% of a block, for a second transport that one machine alone would test |
| `O_DIRECT`, likewise | 16.9, 20.1; 16.3, 16.4; with a journal 15.5, 16.8; 15.0, 17.0 | No |

The profile charges the first instruction of many small functions, which suggested misses of the TLB. The second and third rows show that
guess to be wrong for code and for data.

**The signature** ended with one exponentiation for both a square root and an inverse. The chain of doublings has 254 dependent vector
products and three idle lanes, and the root's exponent has 252 bits, so the root now rides along. The inverse takes the division steps of
Bernstein and Yang. A signature fell from 21.4 to 17.1 µs. `crypto-bigint` inverted in 4.2 µs, which would have cancelled most of that.
CPUs without IFMA keep the single exponentiation.

Alternating with the floor and with 0.2.0, healthy, on 4 cores, in ms:

| | Machine 1 | Machine 2 |
|---|---|---|
| The floor | 15.4, 15.8, 15.3 | 22.7, 21.1, 17.0 |
| 0.2.0 | 26.7, 24.2, 27.0 | 45.4, 30.5, 29.0 |
| Now | 22.8, 26.3, 25.3 | 36.3, 28.6, 28.8 |
| Ratio to the floor | 1.5, 1.7, 1.7 | 1.6, 1.4, 1.7 |

| Part of the voting threads | Share |
|---|---|
| Kernel: fsync 20%, send 12%, poll 5%, write 5%, read 2% | 45% |
| Curves: votes 16%, beacon entries 5% | 21% |
| libc: the allocator, copies, and the return from system calls | 15% |
| Hashes, checksums, the cipher and the standard library | 9% |
| Wildgate's own code, no crate above 3% | 11% |

What remains above the floor is spread too thinly for one change. Only fewer votes or fewer blocks would gain more than 2%.

## Memory

A validator's main stack had 316 KiB resident, a fifth of its memory. One function of the generated argument parser has a frame of
252 KiB, and every node ran it to parse `node validator 7`. A node now parses its own command alone, which leaves 91 KiB. The read
buffer of 128 KiB is now 16 KiB, except while reads fill it. Together they took peak PSS from 205 and 207 MiB to 157 and 166, at no cost in CPU
time. By the mappings, the stack is 22 MiB of that.

Ten minutes of `hostile` rose from 181 to 247 MiB in windows of 50 s, ever more slowly, with a peak of 278. The median validator's heap grew from 0.9 to
1.2 MiB. Two validators had 9 MiB each; those that were found with 5 MiB in another run held all shards of a turn for `grind_schedule`.
[The journal of long runs](long-runs.md#what-grew-in-a-validator) has the causes and their fixes.

## A disk capped at 3,000 operations a second

The chain made 7.8 blocks a second with a p99 of 600 to 700 ms, and the floor 12. No honest leader was deposed. By the block layer's trace,
an fsync takes 1.93 requests here and 1.71 in the floor: the data, and an inode block and a cache flush that neighbors share. The logs'
inodes were already in 28 blocks, so creating them side by side would gain little. The larger difference is the count of fsyncs: the
producer's probes added 17 to 26%.

Writing back only the data's range, and flushing through a clean file, would avoid the inode on ext4 without a journal. It was not built,
since no file system promises that to be durable.

## Busy neighbors

Beside four busy loops, `hostile` had a p99 of 364, 472 and 865 ms at 15 to 18 blocks a second. The network used one core of the two that
its session is due, so the pacing sets that latency, and no further scheduling policy was tried.

## Idle

An idle network takes 0.14 to 0.17 cores on the fastest machine and took 0.23 on the slowest. Of the voting threads' time, 30% is the pairing of each beacon
round and the rest three blocks a second. The supervisor takes 0.01 to 0.02 cores under load, and so do the 100 main threads together.

Without a quorum, the main threads' redials cost more than the voting threads. A node now keeps each peer's shared key, so a redial needs
only its ephemeral key. The network then took 0.16 cores, as it did idle, where it had taken 0.20 against 0.17.

## Launch

Of 1.04 s on a slow machine, the genesis took 0.1, the serial starts of the processes 0.2, and the mesh most of the rest, at about 350 µs of
CPU time per connection. Without the mesh a launch would take about half as long, but each leader's first turn would wait for up to 99
handshakes, which is in the p99. The mesh stays. On the fastest machine the first record takes 0.8 to 0.9 s, as in 0.2.0, and took 1.6 and 1.7 s with two of eight
seeds of `hostile`.
