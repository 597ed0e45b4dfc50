# Peak throughput, overload and single-record requests

100 validators unless stated. The machine was shared (load average 35 to 170 on 32 threads), so even idle cores
shared caches and physical cores with other work. Lists of three are alternating runs.

## Roofline

A `mixed` record has 281 bytes and compresses to about 62, which become 250 bytes of shards. Parsing, hashing and
compressing it once cost about 2 µs (`erasure-engine.md`). Its shards are hashed by the leader and by their owner,
encrypted and copied twice, and written once: an estimated 1 µs more. Blocks cost 1.5 cores whatever they hold. So
4 cores allow about (4 - 1.5) / 3 µs = 830,000 records/s. Measured under overload: 390,000 to 480,000, at 3.7 to
4.5 µs per record in the gateway alone.

With more cores the bound is the leader's one thread, through which all shards pass: 250 MB/s at 1,000,000
records/s. At 876,000 it was about 73% busy. The disk is not the main limit: tmpfs gave 876,000 against 801,000
(one run each).

## All changes together, on 4 idle cores

| | Before | After |
|---|---|---|
| 300,000 records/s: p99 in ms | 414, 346, 312 | 320, 414, 352 |
| The same: PSS in MiB | 650, 598, 629 | 387, 432, 426 |
| `single`: p99 in ms | 742, 843, 939 | 239, 239, 257 |
| `single`: gateway cores | 0.96, 1.06, 1.01 | 1.02, 0.97, 1.05 |
| `mixed` at 20,000 records/s: gateway cores | 0.23, 0.24, 0.24 | 0.29, 0.25, 0.29 |

I expected to find a bottleneck at 300,000 records/s. On idle cores there was none: the collapses that I saw came
with other processes taking 40% of the cores.

## Each change

| Change | Why | By itself |
|---|---|---|
| Two HTTP threads on 4 cores | `single` needs more than one core, and a thread gets less while all validators handle a block. | `single` p99 909 to 341 ms (one pair). Probably the cause of the extra 0.04 core in `mixed`. |
| Writes skip axum's router | It boxes several futures per request. | 4 validators, 10,000 requests/s: 0.69, 0.69, 0.65 to 0.62, 0.58, 0.60 gateway cores. |
| The descriptor table is grown at start | In a process with threads, each doubling waits for an RCU grace period. | A test program that opens 17,000 descriptors: seven stalls of 20 to 61 ms at the powers of two in each of three runs, and none there afterwards. |
| Bodies of up to 1 MiB are parsed inline, and 128 MiB may be buffered, not 256 | `block_in_place` started a thread, with its arena, for each request of 1,000 records. | 700,000 offered: PSS 2,101, 1,922, 2,139 to 1,200, 1,178, 1,222 MiB; 312,000, 392,000, 418,000 to 392,000, 446,000, 484,000 records/s. |
| Blocks of 8 MiB, not 4 | The leader's wait for votes is spread over more records. The producer's window stays 16 MiB. | 1,000,000 offered for 6 s on 8 cores: p99 1,130, 1,396, 1,434 to 834, 982, 835 ms. |
| The first proposal's deadline grows with a backlog above 1 MiB | A new leader was deposed 139 ms into its view, while the gateway resent its window. | Not isolated. Afterwards nine overload runs on 4 cores had 1 timeout certificate in all. |
| A retry is compared by its records' Merkle leaves | Each record was hashed twice. | Not isolated; by count, 4 fewer SHA-256 blocks of 15. |
| A full queue refuses before parsing; connection buffers are 32 KiB, not 408 | Refused and waiting requests held CPU and memory. | Not isolated. |

The allocator and the release profile are in `allocator.md`.

## What failed or was not built

- A nice increment of 12 for validators, in place of 5, was meant to feed the HTTP thread. On busy cores it gave 21
  and 19 timeout certificates against 3 and 14, probably because it starves the leader.
- hyper's `half_close` would save one 8 KiB allocation per request, but a waiting request would then outlive its
  client's disconnect. Not built.

## What remains

- 1,000,000 records/s for 15 s on 16 cores saved 917,000 and 837,000 per second, with a p99 of 1.5 and 6.9 s, and
  used 8 cores. The next step is in the leader: by the source, a shard is copied or zeroed about eight times
  between its two sockets, and it is hashed on the thread that collects votes.
- Overload is bounded, but at 1.2 to 1.5 GiB, mostly in the gateway.

## Where the memory of an overload is

700,000 records/s offered for 12 s on 4 cores, with `malloc_stats` and a sampled heap profile. The validators had
about 330 MiB and the gateway 1,050 to 1,120.

| In the gateway | MB |
|---|---|
| The queue, as accounted | 387 |
| Batches being sealed or in flight, with their shards and frames | 135 |
| 4,000 to 6,700 connections, and bodies being received | 80 to about 300 |
| Free pages in the arenas of ten sealing threads | about 170 |

I guessed that refused requests held the rest, and none of three changes confirmed it. The peak was 1,415 and 1,528 MiB
before; 1,418 when a 429 closed its connection; 1,392 to 1,496 when a refused body was also discarded as it arrived; and
1,379 with 16 KiB connection buffers as well. None was kept. Reaching 1 GiB takes a queue below the 30 s of full load that an
outage needs, or one that is stored compressed. Two further runs, one with and one without the changes, saved only 49,000 and
202,000 records/s; builds shared the cores, and the cause was not isolated.

## The cost per request at 20,000 records/s

`mixed` is 1,400 requests/s. On quiet 8-core virtual machines, with the network on 4 cores, the gateway took 0.29 to
0.35 cores: HTTP 60% (a third of that in the kernel), sealing 15%, proofs and sending 17%, and the benchmark's own reads of
draws 5 to 8%. No function had more than 5%. Runs of 10 to 15 s; lists alternate on one machine.

| Change | By itself | Kept |
|---|---|---|
| The erasure kernel's XOR on words | Without LTO the byte loop was not vectorized: 5.7% of the gateway, and 1.6 ms of each seal. Afterwards it is not among the first 30 functions. | Yes |
| One allocation per receipt, in place of a shared `oneshot`; filters built while sealing | `single`, 10 validators: 1.87, 1.79, 1.73 to 1.71, 1.81, 1.75 cores, which is within the noise. At peak load the background index fell from 8% to 0.4%. | Yes |
| Three HTTP threads on 4 cores | `single`: p99 285, 358, 4,460 ms with two; 419, 319, 411 ms with three. It is headroom against a collapse, not speed. | Yes |
| One HTTP thread | 0.32, 0.29 to 0.27 cores, also with a single-threaded runtime. `single` needs more, and 1 or 2 cores already have one. | No |
| And sleeping 3 ms before each park, so that requests share a wake-up | 0.27 to 0.25 cores, and p50 20 ms higher. | No |
| hyper's `half_close`, with disconnects seen by a peek, which saves its 8 KiB buffer per request | `single`: 1.71, 1.81, 1.75 to 1.75, 1.67, 1.74 cores. I expected 8%. | No |
| A scheduler slice of 500 µs for the gateway's threads | Their wait for a core stayed at 0.28 ms per wake-up for the client and 0.1 ms for HTTP. | No |

The gateway's own part of a record's latency, from its threads' time per block: about 2.7 ms to seal, up to 3.3 ms to send
the batch and verify the proof, and about 1 ms of waiting for a core. That is 6% of a p50 of 118 ms.

A connection loop written for writes alone was not built. By the profile it could save at most 17% in `single`, and
it would be a second HTTP implementation beside hyper.

With all kept changes, and the validators' cheaper rounds, in the default build without LTO:

| Case | Result |
|---|---|
| `hostile`, `mixed`: gateway cores | 0.39 to 0.44. Release 0.1.0 took 0.35 when healthy, with fat LTO, so this cost did not fall. |
| `hostile`, `single`: p99 | 234, 273, 357, 324 ms, with 1.5 gateway cores |
| 300,000 records/s offered for 10 s: saved per second | 269,000, 294,000, 275,000, against 284,000, 293,000, 278,000 for release 0.1.0 |
| The same: p50 | 210 to 255 ms, against 450 to 645 ms |
