# The idempotency index

## Problem

A key must return its receipt forever, and single-record clients bring 20,000 keys/s: 12 million in 10
minutes. The whole network has 1 GiB, and the gateway a quarter of a core. The index must also be right after
any crash, rollback or deletion, without an fsync before the receipt.

## Correctness, whatever the store

The keys travel in the batches, so the index is a cache of committed facts. Each update ends with the height
up to which it is complete. Any older version is then valid, and a new process indexes from that height to
its own fence. A key stays in memory from admission until the store has it.

## Options

Measured with a loop of 5,000 lookups of new keys and one update, in the test profile (dependencies at
opt-level 3, the workspace at 1). The 32-core machine was shared, at a load average of 30 to 220, so the CPU
figures are high. The loop ran several times faster than real traffic, which costs an LSM tree extra memory.

| Store, at 12 million keys | CPU per key | Anonymous memory | Disk | Reopen |
|---|---|---|---|---|
| `fjall` 3.1, 8 MiB memtable, filters pinned | 10.8 µs | 173 MiB | 731 MiB | 0.9 s |
| Append-only file, Bloom filters in memory, chains on disk | 1.0 µs | 31 MiB | 733 MiB | not measured |
| The same at 36 million keys | 1.4 µs | 92 MiB | 2,198 MiB | 7.6 s |

Not built: a hash table in a file, since random writes dirty every page between two writebacks; and a hash
table in memory, at 10 bytes per key or more.

## Choice

I started with `fjall` (commit "Add the producing client and the gateway"), expecting the Bloom filters to
make it nearly free. Wrong: at 20,000 keys/s it alone would take a fifth of a core. It sorts and compacts
keys that are never scanned, updated or deleted.

The file that replaced it has entries of 64 bytes with a checksum each. Every 2 million entries form a hash
table: memory has the newest entry and a 128-bit filter of each bucket, and each entry links to the previous
one of its bucket. Recovery keeps the valid prefix, which one test checks for truncation, bit flips and zeroed
tails across the file. It also removed 20 dependencies and the code that deleted a damaged store.

The price: opening reads the whole file, and a lookup probes one filter per 2 million keys.
