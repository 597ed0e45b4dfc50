# The gateway under the default load, and its tail at 50,000 writes/s

After [the work per request](gateway-per-request.md), three goals were still missed: 0.15 gateway cores under `bench`, 1.5 times the
floor per single write, and a p99 of 300 ms at 50,000 single writes/s.

The comparisons are alternating runs against `d68bdb2` on two quiet 32-core machines, with the preset `hostile` on 4 cores, and up to four
networks side by side. A run lasts 14 s, or 30 s at 50,000 writes/s. Shares of a profile are from a busy machine.

## The floor

The default load is 20,000 records/s in 1,400 requests, and 35 blocks a second.

| Work | Cores | Source |
|---|---|---|
| One read and one write per request | 0.031 | 22 µs, which hyper alone takes with warm caches |
| SHA-256 of leaves, nodes and shards | 0.012 | Profile |
| zstd | 0.010 | 0.5 µs per record in a loop |
| JSON | 0.010 | Profile of the scanner |
| One pairing check per commit | 0.010 | Profile |
| Encrypting and sending 5 MB/s of shards | 0.005 | Estimate |
| The erasure code; the index; decompressing for the reads of draws | 0.003 each | Profile; the same; 0.17 µs per record in a loop |
| 100 MACs per batch | Below 0.001 | Profile |
| Total | 0.09 | |

The rest is mostly wake-ups and cold caches. The HTTP thread wakes 700 times a second, and the client's thread 280 times, for its blocks and for
the hostile validators' messages. The kernel has 40% of the samples.

## Each lever

| Change | By itself | Kept |
|---|---|---|
| A scanner validates the usual bodies, and `serde_json` gets draws, escaped labels and all errors | JSON fell from about 11% of the gateway to 4%. HTTP thread: 0.122, 0.109, 0.120 to 0.098, 0.095, 0.095 cores | Yes |
| A small write's input buffer is shared, not copied | Within the row above | Yes |
| A proof's first certificate is skipped if it equals the last verified one | Client's thread: 0.063, 0.056, 0.061 to 0.059, 0.056, 0.058 | Yes |
| Two background tasks no longer wake on other threads for each commit | Those threads: 0.017, 0.013, 0.015 to 0.011, 0.009, 0.012 | Yes |
| The HTTP thread sleeps 4 ms before it waits | Gateway: 0.239, 0.227, 0.234 to 0.218, 0.208, 0.218, and the generator 0.02 less; p50 4 ms higher | No: latency comes first |
| The same with 12 ms, on the busy machine | No further gain | No |
| Reno in place of the host's BBR, on all sockets | 0.234, 0.218, 0.236 to 0.234, 0.223, 0.245; with single writes the generator took 15% more | No |
| zstd with a hash table of 2^12 entries | 4% faster and 2% smaller in a loop over bets | No: it fits one workload |
| zstd at level -1 | 12% faster, and 61% more bytes for 100 validators | No |

I expected more from the certificate. The two certificates already shared a final exponentiation, and a Miller loop if their signers were equal.

The scanner is a second JSON parser, which was the argument against it. It reports no errors, and a test compares it with `serde_json` on every
deletion, replacement and insertion of one character in a body with all of the grammar. No library was tried.

The generator takes 0.09 cores, of which 55% are in the kernel, and is near [its floor](bench-design.md#distance-from-the-floor). It was not changed.

## The tail at 50,000 writes/s

The network uses 3.2 of its 4 cores. A typical second has a p99 of 170 to 200 ms. The worst seconds were of three kinds:

| Kind | Evidence | Change |
|---|---|---|
| Seconds 1, 5, 13 and 17 of one run, with no long gap between receipts | `malloc_trim` runs every 4 s, and took 8 to 32 ms of CPU time under the arenas' locks | A busy gateway is trimmed only after its peak has grown by 64 MiB. At this rate the network's peak rose from 231, 242, 240 to 258, 261, 252 MiB. |
| The first two seconds | Thousands of connections open, and by the code an idle period had left one thread active | All threads are active after a pause. The count is one or all, since each change moves most connections. |
| A gap of 200 to 400 ms between receipts, and the second after it | Those runs have timeout certificates, and the generator then reaches its 15,000 connections | None |

The two changes were not measured apart. Without them, the other levers left the p99 at 273, 347 and 310 ms. In the same runs, HTTP threads at
nice 7 gave 341, 327 and 342 ms, with more honest leaders deposed; a sleep of 1 ms before each wait gave 284, 347 and 304; and Reno 268, 377 and 312.

## Result

| Case | `d68bdb2` | Now | Goal |
|---|---|---|---|
| Gateway cores under `bench`, first machine, before the changes for the tail | 0.234, 0.218, 0.236 | 0.203, 0.197, 0.204 | 0.15 |
| The same, second machine | 0.236, 0.246, 0.234 | 0.208, 0.198, 0.224 | 0.15 |
| The same with the network and its generator on one core | 0.144 to 0.163 | 0.121 to 0.148 | |
| µs per single write at 20,000/s, with the generator in C | 43.4, 42.3, 40.9 | 40.6, 38.1, 41.6 | |
| The floor in the same run | 21.7, 21.9, 21.9 | 22.0, 20.3, 24.1 | |
| The ratio | 2.00, 1.93, 1.87 | 1.85, 1.88, 1.73 | 1.5 |
| 50,000 writes/s: p99 in ms | 250, 273, 304, 318, 389, 431 | 220, 233, 281, 294, 320, 430 | 300 |
| 1,000,000 records/s on 16 cores, `healthy`: gateway cores | 4.26, 3.67, 3.92 | 3.12, 2.80, 3.26 | |
| The same: p99 in ms | 190, 122, 166 | 136, 118, 146 | |

All three goals remain missed. The two runs above 300 ms had gaps of 220 and 398 ms, so the next step there is a shorter view change on busy cores.
A single write is 55% kernel time in the HTTP threads, and most of the rest is cache misses on the state of 4,000 connections, while 100 validators
use the same cores. The floor has its cores to itself.

An earlier run at 1,000,000 records/s had a p99 of 718 ms. None of these six runs repeated that, and its cause is unknown.
