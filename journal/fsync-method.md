# How a vote is made durable

## Problem

Every block makes 100 processes write and sync at the same moment, on 4 cores. The sync is on the path of
every receipt, and its CPU is the largest cost of a block after the pairings.

## Measurement

A small C program: 100 processes on 4 cores, each with its own file, all writing once every 40 ms, 150
times. CPU is the processes' user and system time per sync, without kernel threads. Latency is the median
time until the 67th process is done. The disk was a virtio device with ext4 **without a journal**, and the
machine was shared with builds. With a journal, extending a file also costs a journal commit, so zeroing
should gain more there; that was not measured.

Writes of 4,500 bytes (20,000 records/s), two runs each, with chunks of 256 KiB:

| Method | CPU per sync | 67th done | Bytes dirtied per sync |
|---|---|---|---|
| Append, `fdatasync` | 163, 156 µs | 6.0, 5.6 ms | 8.4 kB |
| `fallocate` ahead | 152, 158 µs | 5.3, 6.1 ms | 8.4 kB |
| Zeros ahead, in one write | 133, 120 µs | 4.7, 4.5 ms | 100 kB |
| Zeros ahead in one write, `O_DSYNC` | 129, 118 µs | 5.2, 4.6 ms | 101 kB |
| **Zeros ahead, one page per write** | 130, 119 µs | 4.4, 4.2 ms | 13.5 kB |
| Zeros ahead, `O_DIRECT`, `fdatasync` | 96, 113 µs | 4.2, 4.5 ms | 13.6 kB |
| Zeros ahead, `O_DIRECT` and `O_DSYNC` | 105, 103 µs | 4.2, 3.9 ms | 13.6 kB |

CPU per sync by the size of the write:

| Write | Append | Zeros ahead | Zeros ahead, `O_DIRECT` |
|---|---|---|---|
| 700 B | 110 µs | 107 µs | 99 µs |
| 16 kB | 192 µs | 172 µs | |
| 40 kB | 217 µs | 235 µs | 150 µs |

Chunks of 64 KiB and 1 MiB gave 129 and 138 µs at 4,500 bytes, so the chunk size hardly matters.

## First decision

Buffered writes into zeros that are written 256 KiB ahead, only while a sync covers at most 16 KiB. That
gains about 35 µs of CPU per vote and 1.5 ms per block over appending.

- `fallocate` gains nothing: the first write to each reserved block still changes the extent metadata.
- The surprise was zeroing in one write, after which each append was accounted as dirtying 100 kB. The likely
  explanation is that the kernel caches the chunk as large folios and dirties them whole. Writing the zeros
  one page at a time removes it.
- `O_DIRECT` would gain another 20 µs, under 2% of a validator's 1.3 ms per block. It would also turn each
  read of a recent block into a blocking disk read, make a restart read every log from the disk, and need a
  second code path for file systems that refuse it.

## Many networks on one disk

24 hostile networks on 32 cores left 1,400 to 1,800 threads blocked on the disk, and a third of the CPU time idle. With the data on
tmpfs, the median network had a p50 of 133 ms and a p99 of 575 ms, so the disk was the limit.

The first guess was several writes per vote, since `/sys/block/*/stat` showed 2.5. But it counts each flush as a write. A trace of one
network's block requests gave, per fsync, one data write of 10 kB with the zeros, 0.47 writes of an inode block, and one flush, which
the kernel merges with others. Without a journal, ext4 writes the inode for a new timestamp even in `fdatasync`, and no program can prevent that.
The gateway's 17 fsyncs in 10 s do not matter.

The disk took 45,000 direct writes of 4 KiB a second, or 1.7 GB/s. With 1,200 threads that write and fsync their own files in a loop, on an otherwise idle machine:

| Fsyncs per second | 700 B | 16 kB |
|---|---|---|
| Buffered, appending | 17,600 | 13,600 |
| Buffered, zeros ahead | 17,100 | 15,900 |
| `O_DIRECT`, appending | 27,700 | 18,800 |
| The same in sectors of 512 bytes | 26,200 | 18,600 |
| `O_DIRECT`, `fallocate` ahead | 28,600 | 24,500 |
| **`O_DIRECT`, zeros ahead** | 27,500 | 22,200 |
| `O_DIRECT`, overwriting | 26,900 | 29,100 |

Overwrites of 4 kB reached 31,600 with adjacent inodes and 22,900 with one inode per block, because neighbors share that block's write.

So votes are now direct writes. The objections of the first decision are met by the last 32 KiB of the log in memory, and by the buffered
path, which appends without a vote need anyway. An audit or a restart does read the logs from the disk.

Each row is one run of 24 networks for 20 s. The same build varies by a third between runs and hosts.

| Build | Host | Median p50 (ms) | p99: lowest, median, highest (ms) |
|---|---|---|---|
| `d68bdb2` | 1, with 7% steal | 1,578 | 2,171, 2,638, 6,599 |
| Buffered, without zeros | 1 | 1,003 | 1,196, 2,136, 5,792 |
| Direct, without zeros | 1 | 837 | 1,082, 1,428, 6,001 |
| The same in sectors of 512 bytes | 1 | 750 | 1,126, 1,373, 3,353 |
| Direct, zeros ahead | 1 | 599 | 901, 1,072, 1,601 |
| `d68bdb2` | 2 | 998 | 1,348, 1,541, 3,418 |
| Direct, zeros ahead | 2 | 700 | 1,150, 1,424, 2,478 |
| The same | 2, with 8% steal | 1,024 | 1,553, 2,062, 5,108 |
| With `fallocate` for the zeros, which saves a third of the bytes, but costs a journal commit where there is a journal | 2 | 707 | 857, 1,269, 5,231 |
| With no fsync for a probe whose voting state is unchanged; the median network then deposed 4 honest leaders instead of 0 | 2 | 635 | 1,321, 1,920, 3,088 |
| With a leader's idle time of up to 180 ms instead of 120 | 2 | 782 | 1,228, 1,484, 4,018 |

With one network capped at 3,000 write requests a second by a control group, which counts every flush, direct writes change little. Two seeds had
a p50 of 302 and 330 ms and a p99 of 474 and 489 ms before, and 272, 312, 468 and 557 ms after. A vote's requests are at their floor there.

## The writeback throttle

The networks reached only 15,000 fsyncs a second, half of what the loop above did, and 14 per flush where it had 50. The kernel stacks of the blocked
threads showed why: of 1,240, 510 were in `wbt_wait`, 680 waited for an inode block, and 12 for their data. Linux's writeback throttle exempts direct writes,
but neither inode writes nor flushes. On a disk with a write cache it wakes its waiters only when no throttled request is left, and a woken thread
already counts as one. So each group waits for a follower 14 nice levels down to get a core, while the disk is idle.

One run each, on a third host:

| Who waits in `fdatasync` | Blocks/s | Median p50 (ms) | p99: lowest, median, highest (ms) |
|---|---|---|---|
| `d68bdb2` | 3.8 | 854 | 1,106, 1,352, 2,812 |
| The follower, after a direct write | 4.0 | 760 | 1,510, 2,419, 4,301 |
| The follower, under `SCHED_OTHER` with a slice of 0.1 ms for the call | 5.3 | 573 | 800, 1,044, 2,462 |
| A further thread at the launch's priority, under `SCHED_OTHER` | 5.2 | 635 | 901, 1,089, 2,329 |
| The same with a slice of 0.1 ms | 6.1 | 498 | 722, 913, 1,914 |
| **The idle leading thread, for the write too, and only for 10 s after an fsync of 30 ms** | 7.2 | 416 | 611, 827, 2,357 |
| A kernel worker, through `io_submit` | 8.8 | 322 | 740, 886, 1,602 |
| The follower, with `wbt_lat_usec` set to 0 | 10.1 | 280 | 469, 587, 1,436 |

Delegating every fsync, to the thread with the short slice, raised a quiet network's CPU per block from 34 and 39 ms to 44 and 47 ms, hence the
condition. With it, a hostile network on one core had the same p99, 546 and 547 ms. `io_submit` has the best median, but no better p99, and needs unsafe code and a
second path for sandboxes that refuse it. It has [since replaced the delegation](fsync-offload.md).

On a disk capped at 3,000 operations a second, with idle cores, every fsync is slow, and delegation only hurt: a healthy network had a p99 of 521 to 742 ms and deposed
1 to 5 honest leaders in 25 or 30 s, against 473 to 571 ms and 0 to 3 without it. So the slow fsync must now also include 10 ms of waiting for a core.
The condition costs 24 networks nothing: in alternating runs their median p99 was 1,212 and 1,276 ms with it, and 1,169 and 1,198 ms without.

Direct writes by themselves change nothing for one quiet network on 4 cores: 34 and 38 ms of CPU per block before, 34 and 39 ms after, and with a
journal, on a loop device, 39 and 40 ms against 37 and 39 ms. The p50 and p99 were within 5%.

The goal of 24 networks that each stay under 1 s is still missed. The highest p99 comes from single seconds, probably those of a launch or of hostile leaders, and was 1.75 s even on tmpfs.

## Related choices

- **Torn or corrupt.** The usual rule, that a valid frame after an invalid one means corruption, is wrong
  for power loss: the second page of a write can reach the disk without the first. If that happened on many
  machines at once, they would all discard an intact voting state. Each frame therefore records whether
  everything before it was durable, and only such a frame proves corruption.
- **One certificate per vote.** A vote's block, lock and commit all have the same 165-byte certificate.
  Storing it once saves 328 of about 1,100 bytes of overhead per block and validator.
- **No checkpoint.** Reopening a cached log of 69 MB and 15,000 heights, with every checksum verified, took
  48 to 56 ms. That is 1.2 s for 100 validators on 4 cores, which does not justify a second file.
