# The gateway and the checker on one core

## Each lever

Nanoseconds per game record in a loop, in batches of 520 records.

| Change | By itself |
|---|---|
| SHA-256 of 16 shards or tree nodes at once with AVX-512 | The seal: 1,440 to 1,200. The leader's shards: 535 to 340. |
| zstd with a hash table of 2^12 entries | The seal: 1,240 to 1,170 |
| UTF-8 validation with `simdutf8` | About 50 for records that are not ASCII |
