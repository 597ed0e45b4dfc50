# The allocator and the release profile

All figures are for 100 validators on 4 cores of a shared machine (load average 80 to 170 on 32 threads).

## Problem

- In a profile, `malloc` and `free` were 16 to 19% of the gateway with single-record requests, and 3 to 4% of
  the validators. Most of the gateway's share is probably hyper's read buffer: a waiting request still points
  into it when hyper polls for the end of the stream, so each request allocates a new one of 8 KiB.
- Memory grew with each epoch: from 374 to 434 MiB within 6 s at 150,000 records/s. A leader holds the shards
  of all validators, and glibc returns only the top of its heap.

## Options

| | glibc with `malloc_trim` | mimalloc 0.1.52, `no_thp` |
|---|---|---|
| `single`: gateway cores | 1.11, 1.17, 1.28 | 0.97, 1.05, 1.05 |
| `single`: p99 in ms | 344, 559, 760 | 284, 311, 583 |
| `single`: PSS in MiB | 329, 361, 401 | 428, 439, 498 |
| The allocator's share of the validators' samples | 4.1%, 4.1% | 4.0%, 3.6% |
| 300,000 records/s for 15 s: PSS in MiB, one run | 556 | 900, and still growing |
| The same: gateway cores | 1.39 | 1.37 |

The load generator is the same binary and also gained from mimalloc (1.9 to 1.45 cores), so part of that p99
difference is not the gateway's.

| 300,000 records/s for 14 s | No trimming | `malloc_trim` every 4 s |
|---|---|---|
| Peak PSS in MiB | 690, 612, 655 | 498, 576, 503 |
| Cores | 3.57, 3.53, 3.57 | 3.45, 3.55, 3.50 |

Also tried, one run each:

- jemalloc 5.3 through `LD_PRELOAD`: 473 MiB against 393 with `single`. The machine was too busy to compare CPU.
- `GLIBC_TUNABLES=glibc.malloc.tcache_count=4096:glibc.malloc.mxfast=0`: the allocator stayed at 18% of the
  gateway, and PSS rose by 100 MiB. The 8 KiB buffer is too large for that cache.

## Decision

glibc, trimmed every 4 s in every node. Memory is a hard limit and is multiplied by 100 processes, whereas mimalloc
helps one process in one workload. With trimming, PSS peaked at 389 MiB in 10 minutes of 20,000 records/s.
[Long runs](long-runs.md) later added an early trim after growth, and a single arena in validators.

## Fat LTO with one codegen unit

The validators' samples in user code other than the curve arithmetic and SHA-256, divided by their samples in the
kernel, which cancels most of the machine's noise:

| Thin LTO | Fat LTO, one unit |
|---|---|
| 1.20, 1.11, 1.21 | 1.02, 0.99, 1.04 |

That is 13% of that code, and about 4% of a validator. The binary shrinks from 17.6 to 12.5 MB. A clean build took
7 min 16 s against 2 min 27 s, both on busy cores. Fat was the default, because CI runs a binary far more often
than it builds one. It is now [only for the packages](build-time.md).

The rest of a validator at 20,000 records/s is curve arithmetic (47 to 52%) and the kernel (about 23%: wake-ups,
TCP and the fsync). No other function has 2%.
