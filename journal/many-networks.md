# 32 networks on 32 cores

## Problem

32 `hostile` networks with their load generators on one 32-core machine had a median p99 of 3 to 10 s. The goal is 400 ms.
Each figure below is one run of 25 or 30 s with 32 networks that start together. A cell has the median p99, the worst p99 and the median p50 in ms.

## The guesses

The first guess was the block interval, which follows the count of cores and not the CPU time that a network gets. The second was the disk.

| Data on | Interval | Latency | Blocks/s | Validators' CPU per block (ms) | Idle CPU |
|---|---|---|---|---|---|
| A disk | 30 ms | 3,111 to 10,527; 10,265 or more; 1,970 to 6,568 | 0.7 to 1.8 | 217 to 473 | 13 to 16% |
| A disk | 100 ms | 2,960 to 3,238; 4,817 to 10,584; 1,577 to 1,908 | 1.8 to 2.1 | 185 to 212 | |
| A disk, each network pinned to its own core | 120 ms | About 4,000; 13,860; about 1,950 | 1 to 2 | 118 to 270 | 36% |
| tmpfs | 30 ms | 21,610; 27,394; 8,626 | 11.9 | 49 | 1% |
| tmpfs | 100 ms | 16,957; 28,492; 5,540 | 10.0 | 55 | |

So the interval is not the cause, and there are two causes. On tmpfs the chains ran at 12 blocks a second while requests took 8 s, so the wait was outside the networks.

## The networks starved their clients

The supervisor called `setsid`. With autogroup scheduling, Linux gives each session an equal share and compares nice values only within one. So 32 networks had 32 shares,
and the 32 generators, which one shell had started, had one together. A follower at nice 14 outranked every client.

A network now gets only its own process group, unless it is detached. Its priorities then apply to the whole session, as they already did in a container, where autogroups are off.

| Case | Own session | The launcher's session |
|---|---|---|
| 32 networks on tmpfs, 30 ms | 21,610; 27,394; 8,626 | 916; 4,143; 219 |
| The same, 100 ms | 16,957; 28,492; 5,540 | 685; 2,181; 206 |
| 32 networks on a disk, 30 ms | 3,111 to 10,527; 10,265 or more; 1,970 to 6,568 | 3,713; 10,461; 1,500 |
| One network on 4 cores with 4 busy loops: p99; p50 | 424; 168 | 224; 79 |
| Its first record (s) | 1.6 | 3.1 |

The last row is the cost: handshakes run at a low priority, which busy loops now outrank.

## The disk

On the disk, 2,400 threads were blocked, and the device completed 13,000 requests a second. 12 networks got 33,000 from it, which was 13,000 fsyncs, and had a median p99 of 566 ms.
A program that only writes and fsyncs gets [22,000 to 29,000 fsyncs a second](fsync-method.md#many-networks-on-one-disk) from such a disk.

With 67 durable votes per block, that is at most 10 to 13 blocks a second for each of 32 networks, on idle cores. A round then takes the whole interval, so the p99 is at least three
intervals: 230 to 300 ms before any hostile turn. The profile has the flushes in the block layer's locks (`blk_insert_flush`, 4%) and in the writeback throttle, which admits the next group of flushes only
after the threads of the last have had a core.

One flush would make the writes of all validators on a device durable. That was not built: the validators would share a process, against their independence, and it depends on the file system.
