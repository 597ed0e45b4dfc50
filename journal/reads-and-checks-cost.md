# The cost of everything beside consensus

Figures are thousandths of a core on a shared Xeon virtual machine, with 20,000 game records a second on one core. The builds ran side by side, once each, and one build varies by about 5%.
The [shared wake-ups](wakeup-coalescing.md) were the largest gain. This entry has the rest.

## An independent client

A Node.js program with its own HTTP code sent 1,500 requests a second on pooled connections, with idempotency keys, uneven keys and a quarter of draws. `bench` cost the gateway 230 in the same minutes.

| Traffic | Gateway | Cause of the gap |
|---|---|---|
| Writes only | 215 | |
| With 200 `key_prefix` streams, 500 waits for draws a second, spaces in the JSON, and the body in a second segment | **406** | Each stream searched the whole text of each batch: 149 |
| 5,000 requests of 4 records a second | 327 | 30 µs per request, half of it in the kernel |
| A new connection for each write | 299 | The accept, and hyper for `Connection: close` |
| Chunked bodies | 261 | hyper |
| 200 lookups a second and 3 streams on validators | 285, and 200 more in the validators | Excerpts, and verifying each batch three times |

These were handled in proportion: requests of 150 records (82), bursts of 3.7 times the rate, 500 polls of the status a second, pages of a key's newest records, and a reader that polls pages of draws.
With three keys, the checker compares each of the first 8,192 draws with the pending ones of its key, which takes about 0.4 s of CPU time once.

## Each change

| Change | By itself | Kept |
|---|---|---|
| From a batch's fifth search for a prefix on, its keys are sorted once | The tail's thread with those 200 streams: 129 to 36 | Yes |
| Indexing prefixes up to a separator in the label table instead | Not built: keys such as `table-7-` would still search the text | No |
| The checker looks a record up only under the shapes of filters that are in use | The supervisor with those streams: 39 to 33 | Yes |
| SHA-256 of records in 16 lanes, sorted by length | Hashing in the HTTP thread: 7 to 3. Verifying batches for three followers: 53 to 45, with the next row | Yes |
| Without AVX-512, the SHA instructions alternate between two messages | In a loop with AVX-512 switched off: a record from 330 to 251 ns, a tree's node from 131 to 92, and a shard of 7 kB from 5,270 to 3,930. It was not timed on the EPYC, which has no AVX-512 and spends 19 on SHA-256. | Yes |
| The scanner notes whether a name has an escape, and does not scan it again | About 2 in the HTTP thread, from the profile | Yes |
| A draw is read from the end of its record, and the trace parses a response only if it has a pending draw | The tail's thread with 700 waits a second: 32 to 29 | Yes |
| A read that waits for a draw keeps no space for its loads or for faults | The gateway's peak with about 6,000 waits: 161 to 144 MiB | Yes |
| A page's buffer is reserved once, and an event's id is written without `fmt` | Nothing measurable: 66 to 68 in the validators' main threads. `realloc` had 5 in a profile. | Yes, at 8 lines |
| A chunked write that has arrived whole bypasses hyper | The HTTP thread with such a client: 110 to 87 | Yes |
| A page of old draws releases each batch that it has passed | `bench --readers` for 55 s on 2 cores: the gateway after the beacon's outage from 72 to 49 MiB, and the network's peak from 293 to 268. The builds also differ in the validators. | Yes |
| Such a page runs at the priority of the backlog | It took 40 ms in one piece every 3 s, at 23 times a voter's weight. At 40,000 records/s the p99 was 251, 199, 197 ms before and 252, 198, 195 after, and the core 40% idle, so no gain is shown. | Yes, for a full core |
| A shuffle of up to 64 elements uses an array, not a B-tree | The backlog's thread, serving 5,000 draws a second of which half have 52 cards: 21 to 19 | Yes |
| The checker finds a draw by a bitmap of positions, not by a binary search | The supervisor: 29 to 27, and 68 to 57 over the first 12 s with three keys | Yes |
| zstd with a step of 3 bytes (`targetLength` 2) and compressed literals | 1.95 to 1.73 ns per byte, which is about 2, for 1.3 to 2.4% more bytes on every validator. A minimum match of 7 and smaller tables changed nothing. | No |
| A thread cache of 500 chunks in glibc; huge pages for the heap | The HTTP thread had 77 to 78 in all six runs | No |

## The pause after a slow page of the trace

The coordinator slept for seven times a slow page's transfer before it used that page, which could be 70 s. The page is now used at once, and the next request waits for at most 20 s.
`test_backlog_never_drains_slow_uplink[drains]` took 143 s, as [before](round-timeout.md).

## Result

`bench --workload game --scenario scenarios/game.toml --readers` on 4 cores with the data in memory, one profile of each build. The validators changed too.

| Threads | Before | After |
|---|---|---|
| HTTP | 123 | 101 |
| Sealing | 43 | 39 |
| The gateway's client | 69 | 65 |
| Excerpts and copies for validators, with their sending | 70 | 62 |
| Reads of draws | 18 | 15 |
| The supervisor and the checker | 40 | 34 |
| The operators | 14 | 12 |
| The validators' main and blocking threads, which serve readers | 247 | 195 |

On one quiet core, the gateway fell from 134 to 108 under the independent client, against a [floor](gateway-one-core.md#the-floor) of 90.

The same `bench` without readers on one core for 55 s, with three seeds side by side, took 193, 214 and 192 in the gateway before, and 162, 183 and 163 after. The p99 was 223, 194 and 216 ms before, and 223, 220 and 225 after.
That core was half idle, so the saved CPU time bought no latency there. Whether it does on a full core was not measured by itself.

## What stands in the way

- **The write path is flat.** With requests of 150 records the HTTP thread takes 41, so 1,500 requests cost 28 more, of which half are the kernel's. No function but zstd's search for matches has over 6.
- **The checker misses 0.06 cores at 50,000 single writes a second.** At 35,000 the supervisor took 0.085, which is 2.4 µs per request. Cache misses in the tables of open requests and writes, the allocator, page faults and
  the store's writes, copies, and decoding have 11 to 20% each. So no one change gets near the goal, and none was made for that load.
- **The supervisor's main thread takes 9 to 19 at the normal priority:** half of it for 100 reports and 100 checks of a directory each second, and a quarter for computing all directives once a second.
- **A lookup on a validator costs the gateway 0.2 ms.** It reads and checks the whole payload, and decompresses a frame of 69 kB for one record.
- **A read that waits for a draw still takes about 10 kB** with its connection, so a wait for each of 5,000 draws a second would exceed 300 MiB in an outage of the beacon. Pages of draws do not.
- **A new connection for each write** costs 85 more at 1,500 a second.
