# What a read costs a validator

All runs use `bench --workload game --scenario scenarios/game.toml --readers`: 200 lookups/s, 100 polls of heights/s and 3 followers.

## Problem

The readers added 1.1 cores and 160 MiB to a network on 4 cores. A profile had 1.0 of those cores in the validators' main and blocking threads.

I expected the pairing check at the log's end to matter, but it took 0.09 cores. The rest was one path: each lookup of one record fetched a whole
payload, encoded all 100 shards again, decompressed it, and parsed and hashed every record. That is about 3 ms, and it left 1.4 MiB of heap in each validator.

## Options

| Option | Verdict |
|---|---|
| A larger cache on validators | Lookups are spread over 100 validators and the whole log, so it would not hit, and it multiplies memory by 100. |
| Forward the read to a gateway | Nothing would be verified. |
| Answer polls from the verified height, with no pairing check | Saves at most 0.09 cores, and a read after a receipt would miss that record. Not built. |
| Payloads of many small frames | Saves the gateway's decompression, but changes the format and the ratio. Not built. |
| **The gateway sends the records with their Merkle paths** | Chosen for up to 64 records. |
| **A whole payload is checked against `records_root` only** | Chosen, and [later undone](bugs/validator-shows-wrongly-encoded-batch.md). |

[An earlier note](bounded-readers.md#validators) rejected the paths because a gateway does not store its trees. It needs only their upper levels: the roots of groups of
32 records take 2 bytes per record, are built at a batch's first excerpt, and are cached up to 4 MiB.

## What is given up

A batch is undecodable if its shards are not one codeword or any record is malformed, and [readers once disagreed](bugs/readers-disagree-on-faulty-batch.md) on that. An excerpt cannot show
it. A validator now leaves that verdict to the gateway, which stores only what it has sealed or checked in full, and it asks no embedded client. So readers can disagree only if a
writer encodes wrongly and a gateway also serves that batch. The guarantees already assume the first away, and the records shown would still have valid proofs.

No cheaper check closes that. A validator has one shard, and a wrong code word can differ in any other one, so only encoding all of them shows it. That is the path
above, at 0.57 cores and 130 MiB for these readers, and it rules out excerpts. No program of Wildgate reaches the case either: an embedded client's batch is checked in full by the gateway that
serves it. It takes a replaced gateway that holds a writer's key, which the guarantees exclude. It is [listed as a bug](bugs/validator-shows-wrongly-encoded-batch.md) nevertheless.

## Result

Excerpts and the shorter check were measured together, on a shared machine: from 2.78 to 2.21 cores and from 454 to 322 MiB. The validators' reading threads fell
from 0.93 to 0.38 cores, and the gateway's serving thread rose from 0.03 to 0.13.

The table has three alternating runs of 25 s on a quiet machine, before and after this change and those for [priorities](read-priorities.md) and [catching up](catching-up.md).
Other networks ran on other cores, and one shared the disk.

| | Write p99 (ms) | Cores | Memory (MiB) | Lookups, p50; p99 (ms) | Polls, p99 (ms) |
|---|---|---|---|---|---|
| 4 cores, disk, no readers, after | 136, 199, 141 | 1.72-1.79 | 201-207 | | |
| With readers, before | 164, 135, 217 | 2.76-2.94 | 365-367 | 5.1-5.9; 91-110 | 70-71 |
| With readers, after | 130, 166, 121 | 2.20-2.46 | 213-230 | 1.9-2.4; 47-60 | 46-58 |
| 2 cores, tmpfs, before | 302, 216, 504 | 1.97 | 401-421 | 64-104; 563-1,006 | 126-170 |
| 2 cores, tmpfs, after | 184, 188, 208 | 1.39-1.55 | 224-233 | 3.2-4.8; 160-437 | 113-166 |

## One core

There the network needs 0.65 to 0.83 cores and these readers 0.45 more, and it collapsed. The gateway's answers took over 2 s, so the validators fetched shards from their peers, whose voting threads serve them.
Excerpts made that worse. The last three rows are single runs on a busy machine.

| Variant | Write p99 (s) | Memory (MiB) | Lookups without an answer |
|---|---|---|---|
| Before, three runs | 8.7, 2.1, 4.4 | 676-856 | 82-87% |
| Excerpts, three runs | 16.5, 19.2, 11.5 | 1,064-1,208 | 84-89% |
| The gateway serves them at the priority of writes | Writes without a receipt | 1,062 | 87% |
| And a validator waits 10 s for a gateway that is running | Writes without a receipt | 533 | 75% |
| **The low priority again, and 503 instead of shards after those 10 s** | 1.0 | 330 | 78% |

So the writes get the core, and the readers of validators starve: the followers got no record. Overload also makes batches larger, and so each excerpt dearer.

## The distance to the floor

| Part | Cores | Floor (estimate) | What would close the gap |
|---|---|---|---|
| 3 followers | 0.15 | 0.07: decompress, hash and send 7.5 MB/s each | Not parsing each record for its canonical form |
| 300 requests/s on cold validators | 0.11 | 0.06: the system calls and wake-ups | No router and no hand-over between threads |
| The gateway's excerpts | 0.11 | 0.03 | Small frames |
| 100 pairing checks/s | 0.09 | 0.09 | |

A lookup finds its block by interpolation instead of seven steps of bisection, since each step reads a validator's disk. That was not timed by itself.
