# Bounding the readers

100 validators on 4 cores of a shared machine (load average 35 to 70 on 32 threads); single runs.

## Problem

500 streams from position 0 took the gateway to 2.6 GiB and the median write to 4 s. Streams were rendered on the
threads that send receipts, each reader decompressed its own batch on a new thread, and each stalled one held its
page and up to 4 MiB of socket buffer.

## Options for the memory

| Option | Why not |
|---|---|
| Refuse readers beyond a count | A stream is cheap while it waits and costly while it catches up, so no one count fits. |
| A budget that readers wait for | About 100 stalled clients would hold all of it, and stop every other reader for 120 s. |
| Evict the oldest response, and render it again on demand | Only pages of records can be rendered again; a draw's status changes. |
| Small pages always | A batch of 4 MB would be decompressed once per page. |
| **Pages that shrink as the budget fills** | Chosen. The API already allows short pages, so nobody waits or is evicted. |

Only the last was built. With it came a scheduler with one queue for small reads and one for large ones, on threads
of a validator's priority, and `TCP_NOTSENT_LOWAT` of 128 KiB.

| Case | Gateway's peak RSS | Writes |
|---|---|---|
| No readers | 93 MiB | p50 0.13 s |
| 500 streams from position 0 | 159 MiB | p50 0.13 s, max 0.35 s |
| 500 readers of pages | 230 MiB | p50 0.13 s, max 0.28 s |
| 1,000 scanners at 20,000 records/s | 211 MiB | max 0.84 s |

I first gave validators 16 MiB. A stalled stream holds up to three chunks, not one, so 400 stalled readers used
that up; it is 32 MiB.

## Validators

A read fetched shards from 25 peers, decoded them, and parsed and hashed every record. It now asks the batch's writer
for the payload and checks only `shards_root`, which binds every byte. The records' checks are left to the gateway, which
has made them or has built the batch. A faulty writer could therefore make a validator show records where other readers
show placeholders; no verifying reader depends on that path.

That was not enough. With `bench --readers` on the `hostile` preset, p99 was 1.6 to 8.4 s and the network took 3.7 to 3.9
of 4 cores. A profile had half of the time in the voting threads' user code, mostly pairing checks: every read had its validator
verify the deferred certificates. A page that lies below the verified end now skips that. The next runs also had a faster
pairing check, so the gain is not this change's alone. Three alternating runs of 15 s on a quiet machine:

| | p99 in ms | Cores | Lookups, p50 / p99 in ms |
|---|---|---|---|
| No readers | 155, 342, 180 | 1.4 to 1.6 | |
| Readers | 442 (profiled), 173, 364 | 2.3 to 2.6 | 4 to 6 / 27 to 112 |

The validators' service threads take about 0.8 cores of that, for receiving, hashing and decompressing a batch per lookup. A
gateway could send one record with its Merkle path instead; it would need the batch's tree of records, which it does not store.
