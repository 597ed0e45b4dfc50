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
  ten runs fell from 1.41 to 1.31 s, but twenty more pairs gave 1.40 s on both sides, with 4.0 core-seconds against 3.7.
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

## All changes together

`wildgate bench --cores 0-3 --workload random --rate 10 --duration 200ms --seed N` on an otherwise idle 32-core machine, with
thin LTO, three alternating runs of each commit. The seeds include the slowest of the 12 silent and 6 hostile ones that I tried.

| First record (s) | `5d0e8da` | `3795cc0` |
|---|---|---|
| Healthy, seeds 1 to 3 | 1.31 to 1.48 | 0.98 to 1.14 |
| 33 silent, seed 3 | 1.24, 1.32, 1.39 | 0.99, 1.12, 1.15 |
| Seed 1 | 1.84, 1.87, 1.92 | 1.30, 1.30, 1.33 |
| Seed 8 | 2.03, 2.04, 2.05 | 1.53, 1.53, 1.61 |
| Seed 4, whose first four leaders are silent | 2.60, 2.66, 2.77 | **2.16, 2.17, 2.35** |
| `hostile`, seed 1 | 1.42, 1.57, 1.96 | 1.05, 1.25, 1.43 |
| Seed 3 | 2.01, 2.13, 2.31 | 1.79, 1.86, **2.02** |

Stopping took 0.13 to 0.21 s. Four silent leaders in a row still miss the goal; about 1 seed in 100 starts that way by
calculation, although 2 of those 12 did.

## A hostile first leader under the producer's deadline

With [the producer's deadline](producer-deadline.md), `hostile` seeds 6 and 7 took 1.75 and 1.59 s, against 1.08 and 1.21 s in 0.2.0. The first probe leaves while
the validators build their mesh, and usually took 270 to 360 ms. That raised the base timeout to about 1 s, and a hostile first leader kept its turn until the next
periodic probe. Now a probe result before the producer's first commit restarts the leader's deadline, and leaves the base timeout alone.

| First record (s), alternately on 4 cores of a shared virtual machine | Seed 6 | Seed 7 | Seeds 1 to 5 and 8 |
|---|---|---|---|
| Without the change | 1.59 | 1.25 | 0.80 to 0.89 |
| With it | 0.87 | 0.91 | 0.79 to 0.90 |
| Half an hour later, when the machine was slower: 0.2.0 | 1.19, 1.10, 1.22 | 1.24, 1.11, 1.29 | 1.05 to 1.22 |
| With it, and an eighth of the probe's time for a leader that starts late | 1.07, 1.11, 1.19 | 1.06, 1.01, 0.96 | 1.07 to 1.24 |

The price is that an honest first leader was deposed in 4 of 12 launches on the slower machine, which costs up to 0.1 s. Repeating every slow probe at once was
not built, since it would add probes on a machine that is overloaded.

## A second profile

A `hostile` launch took 3.3 to 4.1 core-seconds on a loaded machine until it was ready. The median first record came after 0.93 s on 4 quiet cores.

| Work | Core-seconds |
|---|---|
| X25519 | 0.93 |
| The validators' main threads in the kernel, mostly for 4,950 connections | 0.99 |
| Their other work: hashes of the handshakes, the genesis, allocation | 0.70 |
| `exec` and the dynamic loader, 104 times | 0.25 |
| The supervisor: before the first process, while it starts them, and afterwards | 0.07, 0.08, 0.15 |
| The creation of about 500 inodes, on ext4 without a journal, which scans those that were deleted recently | up to 0.4 |

Kept: a validator creates its height table's file only for the first full page, and fsyncs four times instead of five. The genesis
derives its voting keys from one table of multiples. Together they are below the noise of the first two rows here, which are
`hostile` seeds 1 to 5 on 4 quiet cores, one run each, built with 16 codegen units.

| Build | First record (s) |
|---|---|
| `d68bdb2` | 0.91, 0.85, 0.86, 0.89, 0.92 |
| With those changes | 0.90, 0.93, 0.85, 0.91, 0.97 |
| And each node configured as soon as it is spawned, tried again | 0.88, 0.96, 0.86, 0.93, 1.03 |
| Instead with random nonces for the handshake's ephemeral keys | 0.75, 0.74, 0.83, 0.94, 0.91 |
| Both | 0.77, 0.79, 0.80, 0.91, 1.02 |

So only the last lever shows, with 0.07 s on average. It gives up forward secrecy, and was not kept.

## A mesh that opens after the launch

Without a mesh, a launch needs only the first leaders' connections. A prototype let each validator dial one peer of the mesh every 6 or 20 block intervals, and let a leader dial
all others when its turn was forecast, as in large networks. `hostile` seeds 1 to 8, on a quiet machine's disk:

| First record (s) | The mesh first | One dial per 6 intervals |
|---|---|---|
| 4 cores | 0.86 to 1.09, median 0.93 | 0.55 to 0.78, median 0.64 |
| One core | 2.45 to 3.08, median 2.87 | 2.38 to 3.26, median 2.85 |

On one core the first leader's handshakes were later than its deadline, and each failed turn made two more leaders dial: 10 to 15 turns in 20 s instead of 4 to 8.

| p99 of the first 20 s (ms), three seeds | All dials at once, without waiting | One per 6 intervals | One per 20 |
|---|---|---|---|
| `mixed`, 4 cores, an interval of 20 ms | 123, 133, 137 | 141, 157, 212 | 133, 165, 182 |
| `game`, the same | 127, 178, 278 | 129, 145, 180 | 145, 168, 179 |
| CPU per block on one core (ms) | 52 to 66 | 58 to 69 | 55 to 74 |

The mesh's 1.5 core-seconds only move under the load, and a change of leader gets up to 200 handshakes. The write latency matters more than 0.3 s of the launch, so the mesh still comes first.

## Pair keys from the supervisor

X25519 was still 37% of a launch on one core. The static secrets are 15 of those points, and the ephemeral keys the rest.

| Option | Decision |
|---|---|
| Nonces instead of ephemeral keys | It keeps the static secrets, and gives up forward secrecy, as above. |
| Eight X25519 at a time with AVX-512 IFMA | Only the static secrets come in batches. Not built. |
| The mesh on idle CPU time | Both ends need a thread at that priority, which would hold the locks of links that a new leader needs. Not built. |
| **The supervisor draws a key for each pair of its validators** | It holds all their keys already. The pair keys are never stored, so a recording cannot be decrypted after the network has stopped. |

The mesh still comes before the timers, so nothing moves under the load. Gateways, operators and validators of different machines keep the key exchange.

| First record of `hostile` (s), alternately | Before | With pair keys |
|---|---|---|
| 4 cores, seeds 1 to 5 | 0.94, 0.82, 0.83, 0.82, 0.82 | 0.67, 0.60, 0.62, 0.74, 0.63 |
| One core, seeds 1 to 3 | 2.45, 2.21, 2.48 | 1.88, 1.60, 1.75 |

Configuring each node as soon as it is spawned was tried a third time, since three cores idle for the first 0.1 s. It is now clearly worse: a median of 0.60 s against 0.52 s in twelve pairs on 4 cores, and
2.07 to 2.71 s against 1.52 to 1.74 s on one. The guess is that the early validators then handle each handshake in a wake-up of its own, and delay the start of the rest.

With the other changes of that time, `hostile` seeds 1 to 5 took 0.39 to 0.54 s against 0.61 to 0.78 s on 4 cores, and 1.54 to 1.68 s against 2.22 to 2.76 s on one. What remains on one core is mostly the
4,950 connections: the kernel has a fifth of the launch, and the hashes and allocations of Noise about a tenth. The first round's checks take 60 to 110 ms before the first record.
