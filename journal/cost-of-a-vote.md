# The cost of a vote

## Problem

The block interval follows the validators' CPU time per block. With game traffic on one core that was 47 ms, where a program whose 100 processes only receive,
fsync, sign and reply (the floor) takes 11 ms. [Earlier work](validator-resources.md) had found no change worth more than 2%, from profiles alone.

## Method

All figures are from a 32-core Xeon virtual machine (Emerald Rapids, Linux 7.3, ext4 without a journal) whose other cores were compiling. It has no hardware counters.

- **Two builds ran at the same time on the same two cores**, healthy, with game traffic at an interval of 100 ms, while `perf` sampled those cores. The figures are the voting threads' samples.
  Two copies of one build agreed within 0.2% in total, and within 5% in each part. The signature, which no change touched, served as a control.
- **A tracer single-stepped one vote** with `ptrace`, decoded each instruction's operands, and charged every first use of a cache line or a page to the call stack.

| One vote, before | Count |
|---|---|
| Instructions | 250,000 to 310,000, of which the signature 180,000 to 220,000 |
| Cache lines of code and constants, which the processes share | 2,400, on 225 pages |
| Cache lines of the heap; of the stack | 990 to 1,720, on 70 pages; 580, on 15 |
| Passes over the shard in memory of its own | 5, and 2 to 4 more on average to move the log's tail |
| Allocations | 36 |
| System calls; sleeps | 5; 3.5 |

So outside the signature a vote executes only 80,000 instructions, and took 130 µs for them.

## What was kept

| Change | Voting threads | Memory (PSS) |
|---|---|---|
| Decrypt and decode in the read buffer, and store raw keys; encode into a tail that never moves; signer bitmaps without an allocation. Timed together. | -3.5%: the cipher -30%, the allocator -17%, copies -9% | -22 MiB |
| Free lists for the voting thread | -5.2%: the allocator fell from 1,550 samples to 526 | +7 MiB |
| Huge pages for the code | -4.6%, in two runs; the product's own code -14 and -18% | +6 to 13 MiB |
| Signing hints, after [learners](learners.md) and at an interval of 50 ms | -4.8%: the curves fell from 5,475 samples to 4,243, and the leader's rose by 110 | |

**The free lists** gain where glibc's thread cache did not (858 samples to 606, for 13 MiB), because they also serve the shard and the vectors of 1 to 4 KiB, never read a neighbor's header, and
have no atomic operation. Other allocators cost [130 to 490 MiB](validator-resources.md#cpu-time-per-block).

**Huge pages** need segments whose addresses and file offsets agree modulo 2 MiB, and one `MADV_COLLAPSE` by the supervisor, which takes 15 to 35 ms. The nodes then map them without advice.
`MADV_HUGEPAGE` alone, as in [the earlier attempt](validator-hot-path.md#not-kept), does nothing for a file that is already cached in small pages.
The first two runs of this change showed 0 and 2% in the totals of `bench`, and it was nearly dropped. Those totals vary by 3% between two copies of one build.

## The curve

After those changes and the learners, signing was a fifth of the voting threads' time and 40% of the floor's, and pairing checks another 5 to 13%. In µs with warm caches, from `unit_costs`:

| Change, each on top of the last | Sign | Check one certificate | Two at once |
|---|---|---|---|
| Before | 25.0 | 328 to 346 | 426 to 437 |
| The lanes hold one step of one pair; three real products per term in `Fq12`; a square with 21 products; windows in the final exponent | | 291 | 422 to 437 |
| Single products in `Fq2` with four real ones again | | 260 to 266 | 388 to 396 |
| A sum of keys starts from the last one. The example repeats its signers, which is the best case. | | 225 to 234 | 322 to 360 |
| Digits that are sixth roots of unity, and no addition to an empty sum | 23.6 | | |
| With the leader's hint, which costs the leader 53 | **14.7** | | |

The pairing's instruction count nearly halved, and I expected its time to do so. The short steps are bound by latency instead, and Karatsuba's extra sums cost more than a single product saves.

**The hint.** A signature's 128 doublings depend on each other, and two levels of products per doubling are the least. [The scheme's entry](vote-scheme.md) concluded that the leader has nothing to help with, because a
voter that multiplies a point of the leader's choice signs any message. But checking is parallel where computing is not: given every 16th multiple, each lane doubles 16 times and must arrive at the next lane's start.
Square roots likewise prove the hashed point without a Jacobi symbol. A false hint costs the voter under half a signature more. Between machines the cores are not shared and the leader's uplink is the limit,
so hints are sent only if all validators have loopback addresses. The simulator's signers have none.

## Background work

| Suspect | Measurement |
|---|---|
| Sealing | About 24 ms of CPU time per validator and segment, over half of it in the page cache. Healthy, on one core at 45 ms, the p99 was 128 ms with it and 127 without, side by side on one disk. On 4 cores it was 73 to 77 ms before and 75 to 81 during it. Not changed. |
| Readers on one core | With the gateway's and the validators' savings, all of 6,050 lookups and 3,024 polls were answered, with a p99 of 72 and 60 ms, at an interval of 120 ms. |
| Device operations | Per vote: one write of 27 kB, of which about half is zeros ahead, one flush, and 0.4 writes of an inode. Reads add 0.2. `fallocate` would save those zeros, and [cost a journal commit](fsync-method.md#many-networks-on-one-disk) elsewhere. Not changed. |

## What failed

| Idea | Result |
|---|---|
| Thin LTO | -3.5% in the voting threads, and -2% in the control. It lengthens every build. |
| Unix sockets, in the floor | 9.5, 9.3 and 9.1 ms against 10.0, 9.5 and 9.4 |
| Reno instead of BBR on loopback, in the floor | 9.8, 9.6 and 9.5 ms in the same runs |
| `RWF_DSYNC` instead of a write and an `fdatasync`, in the floor | 10.9 ms against 11.2 and 11.4. It saves a return from the kernel, and no sleep. |
| A flush through an unmodified file, in the floor | 10.8 ms. No file system promises that to be durable. |
| The forecast of leaders from the replica's blocks, without cloning and hashing them | It was 0.9% of the voting threads, in one block per epoch. The gain is below the noise; kept, as it is less code. |
| Libraries at fixed addresses (`setarch -R`) | 35.2 ms per block against 36.4, once. It gives up a protection, and the packages are static anyway. |

The first guess was that misses of the TLB explain the whole gap, since empty functions had 0.5 µs each. In a loop of 100 processes a miss costs 20 to 40 ns, and the empty function still took 0.3 µs on a huge page.

## The distance to the floor

One core each, side by side, at an interval of 60 ms for 20 s, with seeds 1 to 3, while the full test suite ran on other cores and the same disk. "After" has all work of that day up to the hints, including the learners and the
faster check of the beacon, so these rows are not this entry's own gain. The floor ran after each pair, with 69 voters.

| | CPU per block (ms), before | After | Floor | p99 (ms), before | After | Memory (MiB), before; after |
|---|---|---|---|---|---|---|
| Healthy | 37.8, 35.3, 35.5 | 23.8, 23.1, 21.5 | 7.6, 8.0, 8.2 | 582, 715, 556 | 220, 747, 152 | 302 to 312; 243 to 257 |
| `game.toml` | 43.6, 38.7, 34.9 | 27.6, 27.9, 25.8 | 8.5, 8.2, 8.2 | 1,156, 627, 472 | 389, 263, 313 | 298 to 311; 236 to 242 |

**The factor to the floor was not closed.** It is 2.6 to 3.4 here, and was about 2.2 on a quieter host (17 ms). The floor fell with the learners too. It also leaves out work that no design can: pairing checks, the erasure code,
the cipher and the beacon. The floor's signature has no hint. In the last profile of a healthy network, the leading threads took a third as much as the voting threads, whose time was:

| Kernel | The product's own code | Curves | SHA-256 and the cipher | Copies | System call wrappers and the clock | Allocator |
|---|---|---|---|---|---|---|
| 34% | 23% | 19% | 8% | 6% | 5% | 4% |

The own code is 2,000 cache lines that run once per vote, with no function above 1%. Profile-guided layout might shorten it, but needs a profile in the repository. What is left to try, by estimate:

| Lever | Share of the validators' time |
|---|---|
| Direct writes and larger reads for sealing | 3% while it lasts, at the lowest priority |
| Boxing the largest variants of `Message`, which each message's moves copy | 1% |
| A table of the generator's lines | 1%, for 28 KiB per process |
| The signature's inversion without branches | 1% |
