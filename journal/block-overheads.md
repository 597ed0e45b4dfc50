# What a block costs besides its votes

## Problem

With game traffic on one core, a block took 27 ms of the validators' CPU time on a Xeon and 44 ms on an EPYC, where the floor takes 10 ms on both. [The votes were under half of it](where-the-time-goes.md).

## Method

All figures are from a 32-core Xeon virtual machine whose other cores were compiling, unless stated. The network ran `game.toml` with seed 11 on one core, at 12.5 blocks/s. `perf` sampled that core with call stacks, kernel included, from a build with frame pointers.

**One binary with one seed took 27.8 and 20.8 ms per block, ten minutes apart.** So builds ran side by side, and each change's gain is that of the call stacks which it touches.

| Before, in the first 45 s | ms per block |
|---|---|
| The write and the fsync | 3.4 |
| TCP, in the kernel | 2.7 |
| Pairings | 2.0 |
| Signatures | 1.9 |
| Polls, with their context switches | 1.8 |
| The main threads | 1.6 |
| Decrypting and decoding; encoding and encrypting | 1.2; 0.9 |
| Appending to the log | 0.9 |
| The voters' check of their shards; the leader's coding and hashing | 0.8; 1.0 |
| The beacon's checks | 0.5 |
| The rest: the state machines, moves of messages, the allocator and the clock | 6.6 |
| **Total** | **25.3** |
| Sealing and scrubbing, which start after 44 s, as the mean of 90 s | 2.0 |

Tracepoints counted, per block: 78 proposals, 100 fsyncs, 102 data writes, 62 inode writes, 49 flushes, 128 page faults, and 30 wake-ups of main threads, of which 7 waited for the disk. The leading threads polled 62 times. The logs took 2 MB for 0.9 MB of shards; the rest was zeros ahead.

## What was kept

| Change | Before, after (ms per block) |
|---|---|
| A segment's data is written and scrubbed with direct IO, in requests of 256 KiB | Sealing and scrubbing: 2.0, 1.5 |
| Fsyncs are delegated after three slow ones in a row, and a saturated core with a fast disk samples its run delay every 2 s | 0.5 less while the delegation would have lasted, by a run that forced it |
| Reports share the housekeeping's tick, which no longer copies the uncommitted blocks | The main threads: 1.5, 1.1, with a part of the next row |
| The last 60 KiB of blocks stay in memory | Reads of blocks: 0.35, 0.10, for up to 6 MiB in all |
| `recv`, `send` and `fdatasync` without libc | 0.18 less |
| A leader's heap is not trimmed | Page faults: 0.37, 0.29 |

**The delegation** is meant for [many networks on one disk](fsync-method.md#the-writeback-throttle), but one network had it in several profiles, for up to half of its fsyncs. A single stall of the disk delays one fsync of every voter, and each then
delegated for 10 s. The case of 24 networks, where nearly every fsync is slow, was not run again.

**libc** costs by the page: the first instruction in each of its pages took about 0.9 µs after a context switch, since it has no huge pages and another address in each process. The clock and the poll still go through it.

## What failed

| Idea | Result |
|---|---|
| Cold private memory explains the EPYC's time | A preloaded library flushed each voter's heap, data and stack from all caches before each sleep. The voting threads took 4,617 samples instead of 4,421, without the flush itself. So these lines are nearly as cold on the Xeon. [The cause was another](scalar-curve.md). |
| Prefetching 28 KiB of the stack and 128 KiB of the free lists after each poll | It saved 130 to 170 samples and took 300 to 340, with and without the flush. |
| Direct reads of the active file for sealing, and copies without decoding | Sealing and scrubbing fell to 1.3 ms. But ext4 holds the inode's lock during a direct read, and a vote that extends the file needs that lock, so it would wait until a thread of the lowest priority gets a core. |
| The leader sleeps for half of the time that its missing votes are expected to take, at most 3 ms | Its polls fell from 0.35 to 0.25 ms, and the validators' time by 1.4%. The p50 was the same. A batch and the timing of the votes, which selects the learners, would wait as long, which that gain does not justify. |
| Boxing the proof in `CommittedSegment`, since each of about ten moves copies the 992 bytes of a `Message`; with a prefetch of each free list's next block | 19.2, 18.1 and 18.2 ms without; 19.3, 17.5 and 18.3 with. Both builds ran healthy on the same two cores. |

## What stands in the way

No item is large. The write, the fsync, TCP, the polls and the signatures are 9.8 ms, which is the floor. Pairings, the beacon, the cipher, the erasure code and the shards' hashes are about 5 ms that the floor leaves out, and that follow from the protocol.
The other 9 ms are code that runs once per message with a cold TLB. What is left to try there, by estimate:

| Lever | ms per block |
|---|---|
| Unix sockets on one machine | 0.5 to 1.3, for a second transport |
| A MAC of the writer over the shard, instead of its hash | 0.6, and the voters would trust the producer's Merkle tree |
| The check of the log for damage, once a second with a read from the disk | 0.3, for a later detection |
| Direct writes for the learners' bundles | 0.2 |
| Shards that borrow the read buffer | 0.2 |

With readers on 4 cores, the main threads take a fifth of the validators' time, and the pairings that reads cause another 5%. A third of the former is the three followed validators' verification of each record.
