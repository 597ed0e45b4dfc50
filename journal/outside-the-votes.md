# What the gateway, the supervisor and the readers cost

The load is `bench --scenario scenarios/game.toml --workload game --seed 84` without AVX-512, with the data in memory. Figures are thousandths of a core, from `perf` on the network's cores, kernel included.

The machine is a shared EPYC virtual machine with a load average of 100 to 300. The same loop takes 1.0 or 1.4 times as long from one second to the next, so the figures are about a third above those of
a quiet machine. zstd's row does the same work in every run, and shows the speed of its core.

## One core, by cause

Two runs of each build, side by side for 30 s. The limit is the time of a loop with warm caches, at 20,000 records and 1,500 requests a second.

| Cause | Limit | Before | After |
|---|---|---|---|
| One `recv` and one `send` per request | 33 for the [whole exchange](gateway-per-request.md) | 32, 28 | 28, 29 |
| `FIONREAD` and `TCP_INFO`, for the trace's arrival times and deliveries | | 10, 10 | 11, 10 |
| Page faults of the HTTP thread | | 5, 5 | **1, 1** |
| Its polls, sleeps and interrupts | | 8, 9 | 8, 8 |
| HTTP, the tasks, timers and admission | | 50, 53 | 51, 48 |
| Its allocator | | 15, 13 | 14, 13 |
| JSON | 5 | 19, 19 | **12, 12** |
| SHA-256 of the records | 5 | 8, 8 | 8, 8 |
| The trace's entries | 3 | 11, 11 | 12, 11 |
| zstd | 25 for the whole seal | 24, 23 | 24, 24 |
| The erasure code, and SHA-256 of shards and nodes | | 13, 14 | 15, 13 |
| The seal's copies and label filter | | 16, 17 | 16, 16 |
| Pairing checks | 12, from the profile | 11, 14 | 12, 11 |
| The rest of the client's thread; the log, the index and accepts | 13, an [estimate](gateway-one-core.md#the-floor) | 24, 22; 13, 10 | 23, 23; 11, 11 |
| Reads of draws | 6 for decompressing | 11, 12 | 11, 10 |
| **The gateway** | **102** | **267, 267** | **256, 247** |
| The checker | 8 in a [replay](gateway-one-core.md#the-checkers-memory) | 39, 46 | 43, 40 |
| The supervisor's main thread | | 33, 40 | **27, 23** |

Together that is about 0.03 cores less, of 0.35. No change in the p99 can be shown: it varied between runs of one build by a factor of five.

## Four cores with `--readers`

One run of the first build, on cores that were about 15% slower, and two of the last.

| Cause | Limit | Before | After |
|---|---|---|---|
| Three followers: decompressing, parsing and hashing | 45 | 97 | 69, 72 |
| Page faults and trims of the validators' main threads | | 20 | 13, 16, with some faults of other programs |
| The rest of those threads: 300 requests a second, 22 MB/s of events, and reports | | 268 | 255, 262 in the preceding build |
| The gateway's thread for excerpts and copies | 16 for 200 excerpts of 77 µs | 78 | 69, 70 |
| The whole gateway | | 556 | 467, 448 |
| The supervisor | | 88 | 63, 58 |

Most of the gateway's difference is the cores' speed and a faster pairing check. The network still takes 2.3 to 2.4 cores on this machine.

## Each change

| Change | By itself | Kept |
|---|---|---|
| A record that is already canonical is recognized by literal comparisons, and is copied once. A reader's check does not write it again. | In a loop, per record with its hash: admission from 615 to 490 ns, a validator's check of a copy from 940 to 750, and reading a draw from 185 to 112. Text with spaces stays at 665. | Yes |
| The trace's ring stores each chunk in the lowest free slot, and the first 1/64 of the slots stay resident | The gateway's page faults from 5.1, 5.0 to 2.3, 1.5, and the drain from 0.7 to 0.1. A gateway keeps up to 1 MiB, and a validator with readers 32 KiB. | Yes |
| The supervisor is built at `opt-level` 2, and looks for a validator's log before it lists the directory; not measured apart | Its main thread from 34, 35 to 24, 21. It was [refused before](gateway-one-core.md#the-write-path) for 40 s of compile time and a gain of 4. | Yes |
| A stream's chunk ends with the batch that reaches 64 KiB, not at 2 MiB | A validator commits many blocks at once, so a chunk grew up to 2 MiB in pages that the last trim had released. Page faults while writing events: from 5.1 to 1.8. A stream catches up at 354, 309 MB/s from the gateway and 200, 150 from a validator, against 313, 344 and 171, 185. | Yes |
| One zstd context per thread for decompressing | Creating one had 3.7 in the gateway and 2.8 in the validators, presumably for its CPUID. Both are gone from the profile, which is within the noise of the totals. | Yes |
| The checker expires deferred records by their write, and no longer visits all of them every 2 s | With 900,000 bets whose clients had disconnected, the supervisor from 100 to 5. That work had taken 65 of an overloaded core, at the normal priority. | Yes |
| SSE2 in the scanner's search for the end of a string or number | 490 to 455 ns for admission, and 750 to 740 for a copy. The same loop left to the vectorizer took 600. | No |
| Loading each record's first bytes before the label filter is built | 3.9, 3.8 to 3.3, 3.5 | No |
| The client's task does not poll the producer after a validator's read | 78, 71 to 75, 70 on 4 cores | No |
| mimalloc for the gateway and the supervisor only; with huge pages | The HTTP thread over the seal's: 2.71, 2.76 to 2.63; 2.51. The gateway took 9 and 17 MiB more. | No |
| The HTTP thread polls every 10, 20 or 40 ms instead of 5 | The same ratio: 2.69, 2.66 and 2.61, against 2.71 to 2.98. So polls that follow the time of the next seal would save about 8, and reads would wait up to 20 ms. | Not built |

The header `Wildgate-Instance` costs 0.23 µs per request in a loop that parses it, compares it and adds it to the response. That is 0.5% of a single write, and 0.0003 cores under this load.

## A wrong guess: the followers' priority

During a round, 70 followers weigh three times as much as one of the gateway's threads. On one core a seal of 3 ms then takes 37 to 45 ms at its p99, and the client's thread waits up to 68 ms between two receipts.

I first raised the gateway and the leaders by five nice levels, as root. That took the seal's p99 to 24 to 27 ms, and won the p99 of the writes in six of six pairs. The unprivileged form lowers the followers
by up to five levels where a core has over 25 of them. It lost in six of eight pairs, and the first form then lost three of four further ones.

| p99 (ms), runs of 24 to 30 s side by side | Unchanged | Changed |
|---|---|---|
| The gateway and the leaders at nice -5 | 461, 802, 1,108, 524, 718, 1,775; 618, 1,063, 887, 937 | 411, 415, 940, 503, 486, 791; 519, 1,890, 912, 1,186 |
| Followers at nice 19 | 245, 441, 225, 338; 618, 1,063, 887, 937 | 263, 1,294, 228, 495; 539, 2,605, 938, 736 |
| Followers at nice 17 | 618, 1,063, 887, 937 | 460, 1,240, 950, 661 |

Neither is kept. The hostile turns of a run decide its p99, and these runs cannot resolve a smaller effect. The waits are real, so the question deserves a series on a quiet machine.

## What stands in the way

- **The gateway is at 2.5 times its limit here, and the distance is cache misses.** Each request touches a socket, a task and table entries that were last used a block ago. That cost is per connection and not per wake-up, as the longer polls show.
- **The two system calls for the arrival time** could become a `SO_TIMESTAMP` on the `recv`, which is also exact. It would save about 6, and needs a new argument for every bound in `arrival.rs`, and a fallback for sandboxes.
- **A lookup on a validator takes about 1 ms in six threads.** The gateway's third thread only sends, for about 25, so that a thread of low priority never holds a connection's lock.
- **The checker misses 0.06 cores at 50,000 single writes a second.** At 35,000 it took 118 before and 101 after, in one run each, and 191 at 47,000. Copies, page faults and the store are a third. A drain then exceeds the resident slots and
  the heap's threshold for mappings, so more frequent drains could save a tenth. The rest needs [a second path](trace-cost.md#not-built).
- **Refusals still lower the goodput,** as [their entry](cost-of-a-refusal.md#a-larger-share-for-the-http-thread) shows.
