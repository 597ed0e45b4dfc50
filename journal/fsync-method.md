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

## Decision

Buffered writes into zeros that are written 256 KiB ahead, only while a sync covers at most 16 KiB. That
gains about 35 µs of CPU per vote and 1.5 ms per block over appending.

- `fallocate` gains nothing: the first write to each reserved block still changes the extent metadata.
- The surprise was zeroing in one write, after which each append was accounted as dirtying 100 kB. The likely
  explanation is that the kernel caches the chunk as large folios and dirties them whole. Writing the zeros
  one page at a time removes it.
- `O_DIRECT` would gain another 20 µs, under 2% of a validator's 1.3 ms per block. It would also turn each
  read of a recent block into a blocking disk read, make a restart read every log from the disk, and need a
  second code path for file systems that refuse it.

## Related choices

- **Torn or corrupt.** The usual rule, that a valid frame after an invalid one means corruption, is wrong
  for power loss: the second page of a write can reach the disk without the first. If that happened on many
  machines at once, they would all discard an intact voting state. Each frame therefore records whether
  everything before it was durable, and only such a frame proves corruption.
- **One certificate per vote.** A vote's block, lock and commit all have the same 165-byte certificate.
  Storing it once saves 328 of about 1,100 bytes of overhead per block and validator.
- **No checkpoint.** Reopening a cached log of 69 MB and 15,000 heights, with every checksum verified, took
  48 to 56 ms. That is 1.2 s for 100 validators on 4 cores, which does not justify a second file.
