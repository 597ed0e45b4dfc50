# Fsyncs in the kernel's workers

## Problem

[32 `hostile` networks on 32 cores and one disk](many-networks.md) had a median p99 of 4 to 9 s. The goal is 600 ms. On tmpfs they had 516 ms, with 462 turns, so the disk was the whole gap.

Each figure is one run on a 32-core EPYC virtual machine with Linux 6.18 and ext4 without a journal, without AVX-512. The turns are those of all 32 networks.
**The host's other tenants change a result by a factor of three,** so each row has the time that the virtual cores waited for the host's, of about 1,400 core-seconds. A series with 800 s of it was discarded.

## What the disk did

Of about 1,700 blocked voters, 1,400 were on the follower's thread. So [the delegation](fsync-method.md#the-writeback-throttle) covered only a sixth of the fsyncs, probably since it [needs three slow ones in a row](block-overheads.md).
The writeback throttle admits the next group only when the last is done, so one follower that waits for a core holds back all. The device did 400 flushes a second, where it does 2,000 with prompt threads.

The validators' 200 to 300 ms per block were no spinning: `__pv_queued_spin_lock_slowpath` had 0.3% of the samples. The validators used 0.3 to 0.4 cores at any rate from 1 to 5 blocks a second, so most of that time does not follow the blocks.

One network at 8 blocks a second, per fsync: 1.08 data writes of 16 kB with the zeros, 0.5 inode writes, one flush, 0.3 reads by the check for damage, and 0.25 buffered writes.
Those were records that need no fsync, such as a learner's commit. The next vote then went through the page cache, whose writeback is throttled too.

## What was kept

1. **A follower passes each fsync to the kernel with `io_submit`,** as does sealing. A vote into zeros is one write with `RWF_DSYNC`. There is no condition, since a few threads outside it would slow every group. The delegation is deleted.
2. **A record without an fsync waits for the next vote's write,** for at most 500 ms. `tests/regressions/test_delayed_writes.py` requires the write without a vote.
3. **A probe is answered from a timer once fsyncs take the configured block interval,** at least 25 ms, instead of 100 ms. Probes had a quarter of the fsyncs.

| Series | Build | Host wait (s) | Blocks/s | Median p50; p99 (ms) | Turns |
|---|---|---|---|---|---|
| 30 s | Before, as a machine's first run | 31 | 1.0 | 3,840; 9,134 | 86 |
| | 1, with a write and then an offloaded `fdatasync` | 31 | 2.2 | 1,502; 2,799 | 115 |
| | 1 | 42 | 2.4 | 1,412; 2,550 | 146 |
| 22 s | 1 and 2 | 46 | 2.8 | 1,087; 2,464 | 89 |
| 18 s | 1 and 2 | 1 | 4.2 | 792; 1,452 | 200 |
| | And 3, with a measurement that is valid for 8 times its duration | 2 | 5.4 | 613; 1,482 | 168 |
| 30 s | All three, as a machine's first run | 270 | 0.7 | 6,072; 12,230 | 86 |
| | Before | 203 | 1.0 | 3,684; 7,158 | 96 |
| | All three, valid for 4 times | 187 | 2.4 | 1,365; 3,990 | 130 |
| | All three, valid for 8 times | 82 | 4.8 | 673; 1,392 | 237 |
| | Before | 41 | 1.6 | 1,935; 4,054 | 95 |

A measurement is now valid for at least 400 ms, which is 8 times a typical fsync here. Change 3 does not move the whole run's p99, which is that of the first seconds, but lowers the later windows' from 1,010 to 1,150 ms to 690 to 850 ms.
Change 2 was not timed alone. It cut the buffered writes from 0.65 to 0.1 per fsync.

The result, in runs of 30 s in this order on one quiet host. The later build also has the other changes of that day.

| Build | Host wait (s) | Blocks/s | Median p50; p99; the worst network's p99 (ms) | Turns | Honest leaders deposed |
|---|---|---|---|---|---|
| After, as the machine's first run | 10 | 4.3 | 727; 2,238; 4,440 | 196 | 65 |
| After | 2 | 5.4 | 592; 1,558; 2,685 | 234 | 60 |
| Before | 2 | 2.1 | 1,535; 2,773; 7,049 | 113 | 19 |
| After | 13 | 4.4 | 751; 1,678; 2,726 | 191 | 55 |
| Before | 1 | 2.1 | 1,458; 2,617; 4,596 | 131 | 16 |
| After | 2 | 4.6 | 696; 1,456; 2,634 | 243 | 67 |

One network, before and with changes 1 and 2, on a machine that was also compiling:

| Case | Validators' CPU per block (ms), without the kernel's workers | p50 (ms) | p99 (ms) | Turns |
|---|---|---|---|---|
| `game` on one core, five pairs side by side | 43, 42, 40, 52, 67; 40, 41, 38, 50, 48 | 196, 184, 180, 258, 504; 184, 183, 172, 239, 224 | 565, 499, 278, 595, 2,200; 557, 379, 235, 596, 542 | 29; 27 |
| Two earlier runs, not side by side | 43, 45; 63, 46 | 186, 189; 294, 188 | 508, 698; 3,502, 867 | 9; 9 |
| `healthy` on 4 cores, twice | 25, 26; 23, 24 | 44, 45; 43, 46 | 63, 60; 55, 98 | 17; 17 |

The costs: 100 validators take up to 10 MiB more, and a follower's exit waits for the kernel to free its context. A leader has none, so that its crash closes its sockets at once.

`RWF_DSYNC` is used only on ext4, XFS and tmpfs, and only if the kernel refuses an unknown flag. A file system or an emulated kernel that ignores it would lose votes without an error.

## What failed

| Idea | Result |
|---|---|
| `io_uring` | Not built: it runs an fsync in a thread that inherits the caller's priority. |
| No inode write, by flushing through an unchanged file, as an upper bound | 4.1 blocks/s instead of 4.2. It would also depend on the file system. |
| `fallocate` instead of zeros; plain appends | 1.9 data writes per fsync instead of 1.1; 1.4 metadata writes instead of 0.5 |
| Zeros ahead of votes of up to 128 KiB | 3.1 blocks/s, within the host's noise |
| A slice of 0.2 ms for all threads | 4.3 blocks/s instead of 4.2 |
| No limit on a leader's idle time | A p50 of 795 ms instead of 792 |
| A configured interval of 200 ms | A p99 of 450 ms in the seconds without an incident, but 1.8 s in all, since each deadline grows with it |
| No check for damage, whose reads halve the throttle's limit for flushes | 4.2 blocks/s instead of 3.7, with a third of the host wait. No equal check without a read was found. |

## What stands in the way

- **The disk.** It reaches 18,000 fsyncs and 480 MB a second, with 85% of the cores busy. That is 5.4 blocks a second, and a receipt takes over three blocks. A vote spent 86 ms on the disk and 15 ms waiting for a core, at 3.7 blocks a second.
- **The first 4 s** have a p99 of 1.2 to 2 s, while the later networks still launch and the generators open their connections.
- **Fresh memory of a virtual machine.** In five of six series with results, a machine's first run had a median p99 of 6 to 12 s, with or without these changes. `clear_page_erms` had 17% of its samples, and under 1% in a later run. Each waiting request needs a connection, so a backlog touches more memory.
- **Honest leaders were deposed** in over a quarter of the turns, against a seventh before, until [batches got a margin for slow fsyncs](bugs/slow-disk-deposes-honest-leaders.md).
