# The validator's hot path

## Problem

A block cost 74 to 95 ms of CPU over 100 validators, where a program that only receives, syncs, signs with Ed25519 and
replies (the floor) needs 14 to 18 ms on the same machines. Every timer is a multiple of that cost. In the first
profile, the curves were half of it and the kernel 29%. This entry is about everything but the curves.

Figures are from three shared 8-core virtual machines (AMD EPYC, Linux 6.18 and 7.3, ext4 without a journal), with the
network on 4 cores at 20,000 records/s. One build varies by a quarter from minute to minute, so each comparison is of
alternating runs of 8 to 12 s on one machine. Builds have no LTO unless stated; fat LTO saves a fifth.

## Levers

CPU per block in ms, healthy, before and after each change by itself, in pairs:

| Change | Before | After | Other effects |
|---|---|---|---|
| A binary at a fixed address | 84, 82, 63, 93, 87, 87 | 71, 71, 53, 79, 81, 81 | PSS from 234 to 191 MiB. The executable's own addresses are no longer random. |
| One poll loop on a voting thread | 82, 79, 79, 83, 77, 79 | 77, 75, 74, 76, 75, 73 | PSS from 193 to 161 MiB, despite the second thread. An HTTP read costs two more wake-ups. |
| Cached branch state, no second decoding in the log, reports and trims only after a change | 63, 61, 62, 72, 66, 69 | 56, 62, 58, 65, 66, 63 | Idle, the main threads and the supervisor fall from 0.045 to 0.008 cores. Traffic counters are up to 5 s old. |
| Fixed thresholds for glibc's trimming and `mmap` (fat LTO) | 48, 45, 47, 53, 57, 55, 53, 53, 52 | 48, 48, 46, 54, 53, 51, 54, 51, 52 | 14 MiB more PSS. Kept for the profile: with a higher bar for trimming, page faults fell from 1.6% of the samples to 0.2%. Disabling fast bins gained nothing visible. |
| `SCHED_BATCH` (hostile) | 51, 48, 65 | 47, 44, 61 | See below. |

The three changes of the third row were not timed apart. In the profile, the walk over uncommitted ancestors was about 1.5%
with epochs of 32 blocks, and grows with the epoch.

**The fixed address** was the largest gain, for one line. It was found by asking why the floor's code is so cheap when
cold: it forks, so its processes share one layout. As a position-independent executable, each validator had a private
copy of 460 kB of relocated tables, and ran at other addresses than the branch predictor had just learned. There were no
hardware counters to tell these two causes apart. Disabling the randomization of libraries too (`setarch -R`) gave 68, 66, 55,
78, 80 and 77 against 71, 71, 53, 79, 81 and 81, which is not worth that protection.

**The poll loop** was expected to gain 15 to 25 ms, and gained 5. Tokio was a small part; the estimate had charged it with
the cold caches that all code suffers from. The loop is kept for what else it gives: ready inputs share a sync, the
kernel's receive timestamp measures a vote's delay, and reads and repair cannot hold up a vote. Handshakes stay
async. The other roles run the same poller inside Tokio, at one more system call per wake-up.

While a sync is pending, all later messages wait for it, and not only votes. The state machine assumes that each output is
applied before the next input, and may put its own unsynced share into a certificate in an ordinary reply.

## Scheduling

Beside four busy loops, the p99 was ten times that on quiet cores, although the network still had half of them. The likely explanation is that
each follower that the leader wakes preempts it, so a broadcast is cut into pieces, with another process's time slice
between them. That also hides the load from the followers, whose delay starts only at the proposal's arrival.

Hostile p99 in ms, one run on each machine:

| Validators | 4 busy loops | 2 cores, shared with the generator | 4 quiet cores |
|---|---|---|---|
| Default policy | 1,877, 1,934, 3,789 | 447, 818, 887 | 205, 125, 265 |
| **`SCHED_BATCH`** | 700, 963, 809 | 312, 439, 485 | 161, 140, 182 |
| Time slices of 0.5 ms, the gateway's too | 3,715, 2,065, 4,321 | 508, 560, 2,035 | |
| Both | 2,728, 1,740, 2,181 | | |
| A session per validator | 666, 524, 881 | | |
| That and `SCHED_BATCH` | 652, 525, 422 | 304, 270, 445 | 243, 134, 187 |

Short slices were the first guess, since they let a waking validator preempt a busy loop. They also end the leader's slice
sooner. `SCHED_BATCH` costs up to 35 ms of median latency on two cores, because the larger measured delay slows the blocks.

A session per validator helps only with autogroup scheduling, where it takes more from the busy loops. It also takes the
gateway's priority away: with three networks on four cores, the median p99 of nine runs rose from 2.3 to 6.2 s. Slices of
12 ms gave 1.6 s there, but in alternating runs on shared cores (median 216 against 240 ms) and on one core (964 against 1,061 ms)
the difference was within the noise, and they need Linux 6.12. Neither was kept.

## Not kept

- **Huge pages for the code.** The first instruction after a system call is expensive, which suggested TLB misses. With the
  segments aligned and `MADV_HUGEPAGE`, the three kernels mapped 8, 0 and 2 MB that way. The first gave 46, 43 and 47 ms against
  48, 45 and 47.
- **`O_DIRECT`.** The floor gave 15.3 and 12.3 ms with it, against 15.3 and 14.9. Every later read, such as an audit's, would
  come from the disk.
- **One encoding for the 99 proposals, and no second hashing of shards.** The leader takes about 12% of a block's CPU time, of
  which half is the kernel. Its hashing is 4% of that, or 0.2 ms, and it needs the tree for the paths anyway. All of its
  own code, copies and allocation together are a fifth, so sharing the encoded block could gain a few tenths of a ms. Not built.

## Disk operations

From `/proc/diskstats`, a vote takes about 2.6 device operations and the floor's 1.6: the data, the inode and a cache flush, of
which the kernel merges the last two across processes that sync at the same moment. The inode is written because a write
changes its modification time, which ext4 without a journal syncs even for `fdatasync`; no unprivileged call avoids that.
A sync of the data's range with a flush through another file would, but is not durable on other file systems. Under a cap,
requests queue and so merge more, and a validator that has fallen a block behind syncs once for both. No run had a cap.

## Idle

Without a quorum (40 validators crashed), the network took 0.19 cores, of which the voting threads had 0.03. The rest was redials,
each a connection and a key exchange. A longer backoff between validators alone gained nothing, since the gateway dialed
most. All roles now back off from a stopped process in proportion to its outage. That gave 0.14, 0.14 and 0.18 cores.

A healthy idle network takes 0.18 to 0.24 cores, of which the voting threads have seven eighths: each is scheduled 14 times a
second, for idle blocks and beacon values.

## Launch

The first record takes 0.86 to 1.15 s on 4 cores, and 2.3 to 4.2 s on one or beside busy loops. A third of the CPU time is
still X25519 ([launch time](launch-time.md)). The driver's thread starts only after the handshakes, because growing the
descriptor table blocks a process that has threads. A slow launch was suspected of causing a series of view changes, but 12
such launches had at most three each.

## What remains

With fat LTO and the cheaper votes, at 17.7 blocks/s and epochs of 32 blocks, alternating with the floor:

| | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| CPU per block in ms | 38.5, 38.1 | 34.9, 33.8 | 39.1, 40.4 |
| The floor | 17.8, 20.6 | 18.1, 17.6 | 18.6 |
| Ratio | 2.2, 1.8 | 1.9, 1.9 | 2.1 |

| Part of the voting threads | Share | In the floor |
|---|---|---|
| Kernel: sync 18%, send 10%, write 5%, poll 5%, read 3% | 42% | About five sixths of it |
| Curves: votes 19%, beacon entries 9%, writers 1% | 29% | One Ed25519 signature |
| Wildgate's own code, in no function above 1% | 12% | No |
| `malloc` and `free` | 5% | Little |
| Copies and the rest of libc | 7% | Little |
| Hashes, checksums and the cipher | 5% | Yes |

What is left above the floor, besides the curves, is about 9 ms that is spread over hundreds of cold cache lines. The
next steps would each gain about 1%: decrypting in the read buffer, one shared copy of a block for the tree and the log's index,
and no second step of the state machine after a vote's delay is measured. `perf` attached to the processes more than doubled the
share of context switches, so these profiles sample the cores.
