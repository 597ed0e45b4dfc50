# The validators' signature scheme

`vote-scheme.md` supersedes this decision for format version 2.

## Problem

Votes and timeouts are BLS signatures in G1, aggregated into a 61-byte certificate. That choice rested on a
microbenchmark (`certificate-cost.md`) from when every validator verified every certificate. Deferred verification
then made signing the largest cost of a block, and Ed25519 signs ten times faster. So both alternatives were built
and run in a network.

## What was built

Each is a commit that the next one reverts. The beacon stays in drand's format, and tests were not adapted.

| Alternative | Commit | Design |
|---|---|---|
| BLS in G2 | `38b0dbe` | Keys in G1, with the same shared Miller loop, cached hash and key subtraction. |
| Ed25519 list | `d022fd9` | A certificate lists its 67 signatures, and is checked with `ed25519_dalek::verify_batch`. |
| Ed25519 list, lock stored once | `a1a134e` | The same, and the log omits a lock that has not changed. |

Batch verification gives up strict verification. A signer can add a small-order component to its nonce, so that its
signature fails alone but passes in some batches. The batch's coefficients are a hash of the list, so validators still
agree on each certificate, but another library might not. A leader therefore publishes either exactly the list that
passed, or signatures that each passed alone. After a failed batch it checks them one by one instead of bisecting.

## Method

Each commit and its parent ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, built with thin LTO:
100 validators, 20,000 records/s for 60 s, and a fresh seed per run. Four cases ran side by side, each with
`wildgate bench --cores` on its own 8 cores, generator included. They shared one disk. Every run passed its checks and
its audit.

The scenarios fix `block_interval`, so that both sides make as many blocks: 62 ms, or 100 ms on 2 cores and for "eager",
which is `defer_verification = false`. "Hostile" is the `hostile` preset, written as a file to add that table:

```toml
hostile = 33
faults = [
    { type = "beacon_equivocation", operators = { count = 1 } },
    { type = "beacon_stall", operators = [0, 1, 2], at = "15s", duration = "30s", every = "60s" },
]
tuning = { block_interval = "62ms" }
```

The tables list every run in order for p99 and CPU, and ranges for the rest. Launch is the time to the first saved record.

## G1 against G2

| Case | Group | p99 (ms) | CPU per block (ms) | Cores | Disk (MiB) | Launch (s) |
|---|---|---|---|---|---|---|
| Healthy | G1 | 215, 213, 213, 211 | 75, 77, 76, 74 | 1.56-1.62 | 449-452 | 1.21-1.24 |
| | G2 | 273, 260, 261, 249 | 112, 110, 112, 108 | 2.15-2.22 | 456-458 | 1.14-1.39 |
| Hostile | G1 | 581, 669, 312, 533 | 85, 86, 83, 84 | 1.67-1.71 | 445-448 | 1.34-1.45 |
| | G2 | 431, 716, 386, 618 | 119, 121, 119, 122 | 2.26-2.32 | 450-460 | 1.30-1.99 |
| Healthy, eager | G1 | 325, 321, 324, 323 | 198, 200, 200, 201 | 2.42-2.45 | 414-416 | 1.41-1.55 |
| | G2 | 348, 339, 342, 354 | 242, 232, 244, 240 | 2.79-2.92 | 419-421 | 1.48-1.66 |
| Hostile, eager | G1 | 563, 476, 430, 495 | 200, 203, 204, 204 | 2.42-2.49 | 406-416 | 1.56-1.69 |
| | G2 | 583, 878, 562, 871 | 243, 245, 248, 249 | 2.85-2.95 | 416-420 | 1.62-2.26 |

G2 costs 35 to 45 ms more per block in every case: 47% more when healthy, which exceeds the goal of 2 cores. Its cheaper
keys gain nothing, even with a check per block. With deferral, the hostile p99 depends more on the seed than on the group.

## Aggregated BLS against an Ed25519 list

First attempt (`d022fd9`):

| Case | Scheme | p99 (ms) | CPU per block (ms) | Cores | Disk (MiB) | Launch (s) |
|---|---|---|---|---|---|---|
| Healthy | BLS | 225, 223, 212, 221 | 75, 79, 73, 78 | 1.53-1.65 | 449-451 | 1.34-1.41 |
| | List | 220, 215, 227, 214 | 63, 63, 65, 61 | 1.32-1.40 | 1,268-1,271 | 1.07-1.22 |
| Hostile | BLS | 470, 346, 392, 455 | 84, 85, 83, 85 | 1.69-1.72 | 443-450 | 1.36-2.42 |
| | List | 360, 495, 436, 449 | 72, 73, 74, 70 | 1.46-1.55 | 1,302-1,397 | 1.23-1.86 |
| Healthy, eager | BLS | 325, 324, 325, 325 | 202, 212, 200, 212 | 2.42-2.59 | 414-417 | 1.39-1.52 |
| | List | 322, 326, 338, 331 | 237, 239, 247, 241 | 2.85-2.96 | 901-902 | 1.27-1.56 |
| Hostile, eager | BLS | 790, 588, 495, 1,443 | 207, 219, 208, 220 | 2.49-2.60 | 410-416 | 1.46-2.13 |
| | List | 773, 590, 555, 520 | 245, 245, 245, 244 | 2.89-2.92 | 879-891 | 1.45-1.76 |

The disk grew by 8 kB per validator and block, which is two certificates. Under deferral the lock seldom changes, but
each vote's state record repeated it. That had gone unnoticed with small certificates and was unfair to the list, so
`a1a134e` stores it once:

| Case | Scheme | p99 (ms) | CPU per block (ms) | Cores | Disk (MiB) | Launch (s) |
|---|---|---|---|---|---|---|
| Healthy | BLS | 214, 233, 236, 240, 216 | 76, 79, 79, 80, 77 | 1.60-1.70 | 455-457 | 1.07-1.28 |
| | List | 243, 243, 216, 203, (1,868) | 66, 67, 61, 57, (139) | 1.24-1.44, (2.20) | 848-879 | 0.84-1.12 |
| Hostile | BLS | 590, 279, 642, 495, 394 | 83, 83, 85, 89, 87 | 1.70-1.79 | 451-458 | 1.24-1.86 |
| | List | 783, 551, 493, 341, (2,890) | 77, 77, 67, 67, (178) | 1.40-1.59, (2.39) | 859-979 | 0.94-1.80 |
| Healthy, 2 cores | BLS | 390, 363, 364, 382, 395 | 75, 74, 75, 77, 77 | 1.01-1.05 | 418-420 | 1.95-2.51 |
| | List | 485, 496, 398, 382, (3,508) | 70, 69, 63, 59, (145) | 0.83-0.96, (1.41) | 672-678 | 1.52-1.91 |
| Hostile, 2 cores | BLS | 1,089, 555, 572, 912, 790 | 82, 80, 79, 87, 85 | 1.07-1.12 | 411-416 | 2.12-3.24 |
| | List | 1,080, 1,300, 1,182, 856, (4,928) | 87, 84, 76, 67, (172) | 0.90-1.11, (1.46) | 652-763 | 1.68-3.53 |

During the run in parentheses, the virtual CPUs waited 391 s in all for the host, against at most 33 s in any other run.
It probably shows the host rather than the scheme. Without it, healthy on 4 cores, the list's memory was 281 to 286 MiB
against 213 to 222, and its stop took 0.75 to 1.25 s against 0.42 to 0.95.

## Decision

Aggregated BLS in G1 stays. The list is a real trade-off, not a loss: with deferral on 4 cores it takes about 15 to 20%
less CPU per block and launches about 0.2 s sooner. But it does not lower the p99, which is the goal, and on 2 cores it
tends to raise it. It doubles the disk. Its extra 420 MiB a minute would put ten minutes of 400-byte records (6,191 MiB)
above the 10 GB goal, and that cost grows with the square of the validator count. Every record proof would also carry
8.6 kB of signatures.

## Wrong guesses

- "The list has no CPU advantage" was true only with a check per block. With deferral, signing decides.
- The unit costs promised a cheaper block without deferral too (1,047 + 20 µs against 1,524 + 203). It cost 16% more,
  with the certificate written twice. That gap was not profiled.
- The CPU saved should have lowered the hostile p99. It did not at an equal block interval. Spending it on a shorter
  interval was not measured, and would add disk in proportion.
