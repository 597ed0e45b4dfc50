# From launch to the first saved record

## Problem

The goal is 2 s on 4 cores with 100 validators, also with 33 silent. Connecting the mesh before the timers start
(`pacemaker-timers.md`) had taken a healthy launch from about 0.95 to 1.5 s, and slow machines to 2.2 to 2.8 s.

Unless stated, figures are from 4 cores of a shared machine (load average 60 to 105 on 32 threads), where the CPU time of
one build varies by half from minute to minute. Builds were therefore run alternately.

## Profile and floor

`perf record` of a launch showed all cores busy from the last spawn on, so the time is CPU time divided by four, plus about
0.2 s in which the supervisor writes the genesis and the keys and starts 104 processes. X25519 was 38% of the samples.

| Work | Count | Unit cost | Core-seconds |
|---|---|---|---|
| X25519: the static secret, an ephemeral key and its secret | 9,900 sides | 51 µs (113 before) | 0.50 |
| Decompressing the voting keys | 10,000 | 26.5 µs | 0.27 |
| Kernel: 4,950 connections, 104 processes, their files and fsyncs | | as profiled | 0.99 |
| Signatures and pairings of the first blocks | | as profiled | 0.35 |
| Floor | | | 2.1 |

That is about 0.5 s on 4 cores, and 0.7 s with the supervisor's serial part. The best launch measured 0.88 s with
2.4 core-seconds.

## X25519

| Library | Shared secret (µs) | Key generation (µs) |
|---|---|---|
| `curve25519-dalek` 4 and 5, as `snow` uses it | 48, 46 | 19 |
| `ring`, which has no static keys | 40 | 23 |
| **`aws-lc-rs`** | 22 | 7.5 |

The protocol and its bytes are unchanged. By itself, in three alternating pairs, the validators' CPU time went from 3.50, 3.20
and 3.55 s to 2.70, 2.76 and 2.62 s, and the first record from 1.47, 1.29 and 1.19 s to 1.16, 1.14 and 0.95 s. In ten more pairs
the medians were 4.3 and 3.6 core-seconds, and 1.63 and 1.41 s. It costs 8 MiB of PSS over 100 validators, and a C library to compile.

## Not kept

- **Configuring each node as soon as it is spawned.** The supervisor spawns all nodes before its first write to any, so
  three cores idle for about 0.1 s, which is as long as the key decoding takes. With a lock around each start, the median of
  ten runs was 1.41 s against 1.41 s, and the best 0.88 s against 0.88 s.
- **Decoding the voting keys on first use** would take 0.07 s off the launch and add it to the first change of leader, which
  is under load and under a timer. Not built.
- **Uncompressed keys in genesis** decode in 0.7 µs, for the same 0.07 s. That would change the network id's encoding and every
  verifier. Keys decompressed by the supervisor would be a cache that validators share. Not built.
- **A handshake without ephemeral keys** would save 0.29 core-seconds more, but it is no Noise pattern and has no forward
  secrecy. Not built.

## Silent leaders

With 33 silent validators, each silent leader at the start cost 125 ms for its deadline and 120 to 160 ms for the timeout
certificate, which needs all 67 others. The first also cost a start-up grace of 300 ms, from the time when the mesh was built
under the timers. The last three quarters of the validators now start within 50 to 70 ms, which the first deadline covers, so the
grace was removed, together with a cheaper view change.

| First record (s), two runs each | Before | After all changes |
|---|---|---|
| Healthy (four runs) | 1.44, 1.47, 1.65, 1.68 | 1.10, 1.21, 1.31, 1.32 |
| 33 silent, seed 3 | 1.52, 1.55 | 1.12, 1.23 |
| Seed 1 | 1.75, 1.91 | 1.32, 1.48 |
| Seed 8 | 2.31, 2.34 | 1.62, 1.79 |
| Seed 4, whose first four leaders are silent, as for about 1 seed in 100 | 2.75, 2.92 | 2.21, 2.42 |

Stopping took 0.08 to 0.12 s in all of these.
