# The erasure engine

## Problem

Every validator eventually decodes and encodes: a repair needs the payload, and the Merkle path of the
repaired shard needs all the other shards. A validator has about 6 MB of memory in all. The source of
`reed-solomon-simd` 3.1 shows two costs that its throughput figures do not:

- every engine but `Naive` builds an 8 MiB multiplication table per process, so 100 validators would
  spend most of the network's 1 GiB on it;
- every decode runs two Walsh transforms over all 65,536 field elements, whatever the shard count or size.

## Options

25 of 100 shards; the decode has 8 data shards missing. Medians on one Zen 5 core of a machine that was
heavily shared (load average 23 on 32 hardware threads), so compare the rows and not the absolute values.
Memory is the growth of anonymous memory on the first encode and decode.

| Engine | Memory | First use | Encode 100 kB | Encode 4 MB | Decode 200 B | Decode 100 kB | Decode 4 MB |
|---|---|---|---|---|---|---|---|
| `Avx2` (the default) | 8,872 KiB | 15.3 ms | 55 µs | 2.6 ms | 443 µs | 616 µs | 11.8 ms |
| `NoSimd` | 8,872 KiB | 10.9 ms | 846 µs | 29.4 ms | 630 µs | 2,126 µs | 71.3 ms |
| `Naive` | 676 KiB | 1.3 ms | 814 µs | 45.3 ms | 508 µs | 2,131 µs | 84.6 ms |
| `reed-solomon-erasure`, GF(2^8), SIMD | 24 KiB (construction only) | | 239 µs | 23.4 ms | 5 µs | 29 µs | 6.0 ms |
| **`CompactEngine`** | 544 KiB | 0.7 ms | 59 µs | 3.1 ms | 57 µs | 208 µs | 11.9 ms |

`reed-solomon-erasure` decodes fastest when the same shards are missing each time, because it caches the
inverted matrix. But it encodes 4 to 8 times slower, every reader has to encode too, and GF(2^8) stops at
256 shards where Wildgate needs 1,000.

## Decision

A custom `Engine` under the library's encoder and decoder, in every process. It makes two independent
changes:

1. The 128 bytes of nibble tables for one factor are built when a butterfly group needs them. This removes
   8.3 MB. It costs 13 µs on a tiny encode (15.8 against 2.3 µs) and 8 to 19% on large ones.
2. The error locator is a sum over the 32 known points, in place of the two transforms. This removes about
   390 µs from each decode, which is nearly all of the cost of a small batch.

Shards are also coded in stripes of 2 KiB, so the working memory is 256 KiB in place of five times the
payload, and a validator that checks or repairs a batch hashes the stripes without ever holding all shards.
A test compares the striped shards with those of the library's default engine.

The kernel has an AVX2 form, whose call is the crate's only `unsafe`, and a scalar form. There is no NEON
form, so on Arm expect about the speed of `NoSimd`; that was not measured.

## A wrong guess

The first plan for repair was to interpolate only the validator's own shard, which takes one multiplication
per payload byte in place of 13. But the validator also needs its Merkle path, which depends on shards that
it did not fetch, and it must know that the writer's shards are one codeword. Both need the full encoding.

## The rest of the payload path

Nanoseconds per record for 1,600 bets of 278 bytes, on the same loaded machine:

| Parse | Seal | of which shards | Restore | Rebuild a shard | Decode with all checks | Decompress only |
|---|---|---|---|---|---|---|
| 843 | 1,080 | 160 | 114 | 142 | 1,986 | 135 |

| zstd level on those bets | -5 | -1 | **1** | 2 | 3 | 5 |
|---|---|---|---|---|---|---|
| Ratio | 4.09 | 5.74 | 8.18 | 7.94 | 7.72 | 7.99 |
| MB/s | 1,179 | 929 | 787 | 735 | 535 | 125 |

Level 1 has the best ratio here, and each compressed byte is stored, sent and hashed four times, so the
negative levels do not pay.
