# The gateway and the checker on one core

With `bench --workload game` on one core, the gateway took 0.23 of that core, and the supervisor 0.05 and 100 MiB. With `--readers` the gateway took 0.40, and the core was full.

The machine is shared, and one loop varies by a third between minutes. Each comparison is side by side or alternating, and a single run unless it lists several figures.

## The floor

20,000 records/s of 360 bytes in 1,500 requests/s: 7.2 MB/s of text, 2.3 MB/s of payload, and 9.2 MB/s of shards.

| Work | In a loop, per record | Floor (cores) | In the network, before | After |
|---|---|---|---|---|
| One `recv` and one `send` | [22 µs per request](gateway-per-request.md) | 0.033 | 0.031 in the kernel, and 0.050 in the HTTP code | The same |
| JSON, the leaf's hash and the trace's summary | 0.55, 0.33 and 0.14 µs | 0.020 | 0.054 with their allocations | The same |
| The seal: zstd, the erasure code, SHA-256 of shards and nodes | 1.2 µs | 0.024 | 0.041 to 0.046 | 0.035 to 0.041 |
| The client's thread, the log and the indexes | Estimate | 0.013 | 0.019 | 0.018 |
| The gateway, without reads | | 0.09 | 0.19 to 0.20 | 0.18 to 0.19 |
| The checker | 0.4 µs in a replay | 0.008 | 0.030 | 0.026 |
| The supervisor's main thread | | | 0.017 | 0.013 |

The plain write path was already flat: no function had more than 0.02 cores. The large costs were in traffic that `bench` does not send, or sends only with `--readers`.

## The write path

| Change | By itself | Kept |
|---|---|---|
| SHA-256 of 16 shards or tree nodes at once with AVX-512 | Per record in batches of 520: the seal from 1,440 to 1,200 ns, and the leader's shards from 535 to 340. An [earlier attempt](gateway-game-load.md) was on records, whose lengths differ. Without AVX-512 nothing changes: 572, 581 against 564, 592 ns for the leader. | Yes |
| zstd with a hash table of 2^12 entries | The seal from 1,240 to 1,170 ns. The ratio is the same on three kinds of records. | Yes |
| zstd at level -3 with compressed literals | About 15% faster, and 4 to 10% more bytes, each of which becomes four on the validators | No |
| UTF-8 validation with `simdutf8` | Under 50 ns, and only for text that is not ASCII | Yes |
| A scanner with 16-byte vectors and no recursion | 85 ns of 950 with the leaf's hash. I expected 250, but each short string waits for a load, a mask and a bit count. | No: a dependency for 0.002 cores |
| The supervisor is built with optimization | Its main thread from 0.017 to 0.013 cores. It had shared the unoptimized generics of `wildgate-control`. | No: that crate then takes 92 s of CPU time to compile instead of 52, near the end of the build |
| The HTTP thread sleeps 8 ms before each wait | The gateway from 0.194, 0.204, 0.195 to 0.167, 0.176, 0.166 cores. The p50 rose by 10 ms. | No |
| The thread for the log's tail at a lower priority, so that a round's 15,000 draws delay no vote | p99 of 340, 471, 485 against 279, 518, 623 ms, which shows nothing | No |

The sleep is the largest lever left. To cost no latency it needs the time of the next seal, a wake-up for receipts, and an exception for reads, which real traffic always has.

The leader's second encoding stays. It must check the shards before it proposes them, and receiving them [cost more](gateway-game-load.md).

## Lookups

A validator's lookup of one record made the gateway decompress the whole batch, and hash it unless its tree was cached. That cost grows with the block interval, and with the log once the trees exceed their cache.

| Option | Decision |
|---|---|
| Decompress only up to the record | It saves under half. |
| Independent blocks within one frame, which earlier releases could read | It needs a function that zstd does not export. Those releases refuse the directory anyway. |
| **Payload version 2: a frame per 64 KiB, and the roots of the groups of 64 records** | Chosen. It replaces the cache of trees. Frames of 46 and 92 kB take 2 to 5% and 1 to 2% more bytes than frames of 400 kB, and the roots 0.5 bytes per record. |

| One core, `--readers`, 200 lookups/s | Before | After |
|---|---|---|
| The thread that serves validators (cores) | 0.21, all that it could get | 0.07 |
| Lookups: p50; p99 | 1.8 s; 9.3 s, and 30 unanswered | 14; 361 ms |
| The gateway (cores) | 0.40 | 0.28 |

A third of the rest reads and copies the whole payload, since the log has one checksum per block.

## An independent client

It shares no code with `bench`, and varies keys, sizes, draws, reads and connections. These cases were handled badly:

| Traffic | Cause | Change | Result |
|---|---|---|---|
| 30 pages/s of a sparse key's newest 20 records, beside 2,000 streams, 300 lookups/s and 100 proofs/s | Each page decompressed about 40 batches at the priority of writes, in the queue of lookups. | A long descending scan moves to the backlog's bulk queue. | Lookups: p50 from 2,099 to 7 ms. Writes: p99 from 761 to 515 ms, and no 429 instead of 459, in builds that also differ in the validators. |
| The same | Those scans evicted the newest batches, whose trees were then built again for proofs. | The newest half of the cache stays. | The tail's thread from 0.25 to 0.17 cores; proofs: p50 from 21 to 3 ms |
| 20 keys, and 0.5% draws | Every late bet was kept until there were 8,192 draws. | Beyond 32,768 bets, a finding that can only be suspected lists no further bet. | The supervisor's peak RSS after 40 s from 160 to 55 MiB |
| 225,000 records/s for 5 s | An overloaded gateway reads every request late, and the checker compared each with all pending draws of its keys, at the normal priority. | It does so only for a write with a stored bet. | See [overload](#overload). |

These were handled in proportion: one key, records of 8 kB, a new connection for each of 4,000 writes/s (80 µs each), 1,000 status polls/s, and 9,000 waiting polls (12 kB each).

A sparse key's history still costs one batch per match, so those pages took up to 10 s on the full core. A filter per frame would cut that by the number of frames in a batch, which is 3 to 12.

## Overload

225,000 records/s in requests of 13 on one core, with at most 9,000 connections. No run had a reset. The builds also differ in the validators.

| | Before | After |
|---|---|---|
| For 5 s without retries: records saved in each of seconds 2 to 5, two runs | 18,000 to 84,000; as few as 3,000 in a run with the new draws and without this change | 38,000 to 79,000 |
| The supervisor, over the run's 16 s (cores) | 0.126, 0.124 | 0.057, 0.054 |
| Normal again after | 0 to 1 s | 0 to 1 s |
| For 2 s, with retries and 19,000 connections: normal again after | 6 s | 4 s |

A refusal costs 22 µs, half of it in the kernel. A 429 takes about 120 ms, and up to 2 s in the first second, while thousands of connections open. With retries, the 450,000 records must all be saved,
or refused for their round, and that takes the 4 s. The checker keeps about 200 bytes for each refused key for 60 s, since a retry's first attempt decides findings.

## The checker's memory

A stored bet or draw kept its whole request, unless it was one of the [packed draws](trace-cost.md), which a hot key never has. Now every stored record is encoded, with its request
encoded once per write, and the rules read a few plain fields. The packs are gone.

| 55 s with a beacon outage of 30 s | Before | After |
|---|---|---|
| Replay of `bench --workload game`: heap (MiB); cores | 100; 0.013 | 28; 0.008 |
| Replay with a key per hand and 150 waiting polls/s | 116; 0.018 | 97; 0.016 |
| The supervisor under the client with 5,000 keys: heap at the end (MiB) | 82, 83 | 32, 33 |
| With a key per hand and only plain pages, where every draw was packed: heap at the end; at its peak | 89; 92 | 58; about 110 |

The last peak is the price of one representation. The old and the new checker gave the same findings on 4,000 random traces and on those of all other tests. Beyond 8,192 draws, a packed draw used to
postpone the finding for overlapping hands by one record. Now a scope's only draw postpones it until it has a bet or a successor. In the game's replay, that turned one of 8,316 suspected findings from a bet into a redraw.

Each draw's id also stayed for good, in a table that had 136 MiB after 14 minutes.

| Option | Decision |
|---|---|
| An index on disk | It is exact, but grows beyond `retain`, and the checker would have IO. |
| Shorter entries | 12 bytes instead of 17 at best. A shorter hash would give false proofs. |
| **With `retain`: the last 458,752 ids or more, and a Bloom filter of old scopes** | Chosen. Without `retain`, the log grows a hundred times faster than the table, so nothing is forgotten. Once an id is forgotten, the run has one suspected `repeated_draw_id`. A filter of old ids would instead suspect ever more draws of a correct app. |

With `retain` and 40,000 game records/s, the supervisor's heap stayed at 43 to 44 MiB from 90 s to the end at 270 s. A finding that is proven, or whose key is its own, still takes memory for good.

## What stands in the way

- **The gateway is at twice its floor.** Its HTTP thread wakes about 700 times a second with cold caches, as [before](gateway-game-load.md#result).
- **The checker at 50,000 single writes/s misses its goal of 0.06 cores.** A replay on a core of its own takes 0.06 to 0.08, and the whole supervisor takes 0.14 to 0.16 beside a saturated gateway, before and after.
  No function has a tenth of the replay. Only a second path for plain writes, without the tables of requests and writes, would halve it.
- **A wiped gateway takes no write until it has verified every payload.** That took 3.3 s for 3,000,000 records on 4 cores, which were 78% busy, and no tuning makes it independent of the log.
  The keys are in a payload's first frame, and so in its first few shards. An index that is built from those, and compares a retry's records only on demand, would read under a tenth of the bytes. It was not built.
