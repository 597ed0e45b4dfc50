# Long runs under `chaos`

All runs are `bench --scenario chaos --seed 1` at 20,000 records/s on 4 cores, from thin-LTO builds. This seed wipes 10
validators and restarts 10 others every 30 s, the preset's maximum. The 32-thread machine was shared (load average 50 to
140, with a second soak at times), and identical work cost up to 40% more CPU from one minute to the next. So CPU times and
counts are more reliable here than latencies.

## Problem

The starting commit used 2.9 cores in the first 30 s, 3.8 after 4 minutes and all 4 after 6.5. By 460 s the p99 of the run
was 13 s, and PSS had gone from 260 to 1,140 MiB. SHA-256 and the erasure code were the top non-BLS symbols of a profile.
Four costs grew with the log, and the gateway's memory followed the backlog that they caused.

## Repair

A repair from peers fetches 25 shards, decodes, and encodes and hashes 100. After 30 minutes, ten wipes would need that for
20 GB of payload per 30 s.

| Option | Bytes moved per wipe | Outcome |
|---|---|---|
| Throttle the repair from peers | 2 GB | Not built: the wiped set rotates, so a repair that takes over 30 s never catches up. |
| Interpolate only the own shard from 25 peers | 2 GB | Not built: it saves the coding, but not the encrypted transfer, and the path needs further peers. |
| One decode for all that were wiped together | 0.2 GB | Not built: it needs coordination among validators that do not trust each other. |
| **The gateway encodes the one shard** | 0.09 GB | Built, with the peers as the fallback. |

The gateway stores each batch's shard tree (6.4 kB beside a payload of about 70 kB), because the path would otherwise take the full
encoding. [The erasure journal](erasure-engine.md#a-wrong-guess) rejected single shards partly for the codeword check. That is not
needed: a shard that verifies against the signed root is the one that the writer issued.

By itself this change kept the network at 2.6 to 3.0 cores for the 7 minutes that it ran, with a p99 of 842 ms against 13 s.
Of 1,763,021 heights repaired in a 15-minute run, 263 came from peers.

The gateway's thread takes 24 µs per height and validator. The copy from the page cache (6 µs) and the multiplication (3 µs)
are the floor. Further copies, the checksum and decoding the tree are the rest. Serving equal requests from one read would go
below that floor, but was not built: this thread is also what paces the validators' own work, which has normal priority.

**A fault found on the way.** The next slot pauses validators, some of them in mid-repair. On SIGCONT their timeout fired before
they had read the response, so they turned to the peers for 8 s: 23 times in one soak, all in the same second of the cycle.
The timeout now has a grace period that starts when it is noticed.

## Start-up and sync

CPU time of one validator with 20,000 heights in a 100 MB log, on idle cores:

| | Before | After |
|---|---|---|
| Restart: one pass instead of three | 0.36 s | 0.13 s |
| Wipe: segments of 512 blocks instead of 256, and no block read per repaired shard | 0.63 s | 0.74 s: no gain within the noise |

A checkpoint would make a restart constant, but would give up the check of every frame at start, for 0.13 s.

Folding latency over the 30 s cycle showed that the slow writes came in the first seconds of the block sync, at 1% idle time, and
not in the repair. Each row is three cycles on one log of 17,000 to 20,000 heights:

| Priority of the sync | Writes over 640 ms in its two first 2 s slots | Mean sync time |
|---|---|---|
| Normal | 16%, 29% | 3.8 s |
| `SCHED_IDLE` | 2%, 6% | 7.3 s |
| **Nice 19** | 6%, 0% | 4.9 s |

`SCHED_IDLE` was no better, needs `unsafe`, and has a fifth of the weight beside a busy app. A later run of two cycles with nice 19
had 3% and 21%, so the gain is less certain than this table suggests. Segments are now 1,024 blocks, as each side verifies a proof
per segment; that was not measured by itself. A few of them exhaust a peer's reply budget, so the sync rotates its source.

## Memory

| Cause | Size | Change |
|---|---|---|
| 48 bytes per height in each validator, and two ledgers of about 250 bytes per beacon round | Median validator after 6 minutes: 2.38 MiB, and 2.02 with the change | An index file, an entry per 128 heights, and 96 bytes per round |
| A `silent` validator stops following the chain, and its batch pool filled | 22 MiB each | Batches behind the producer's window are dropped |
| A peer that served a segment kept the pages until its next trim | 1.1 MiB for up to 4 s, in half of the validators at once | A trim as soon as the heap has grown by a quarter |
| A temporary thread leaves an arena | Not measured by itself | One arena in validators |
| glibc raises its trim threshold after a large free, and the gateway has a dozen arenas | After a 3 s stall and the end of the load: 58 MiB, and 23 with the change | A fixed threshold of 2 MiB |

The last change has a price at high rates. In two alternating pairs of 8 s at 300,000 records/s on 13 validators, the gateway took
1.72 and 1.55 cores against 1.52 and 1.50, the p99 was 272 and 144 ms against 180 and 133, and PSS was 20 MiB lower.

Dropping old rounds from the consensus ledger would save another 6 MB per 30 minutes in all. It was not done, because a past
epoch's schedule would then silently read as the rotation.

## Result

Two runs of 30 minutes, which overlapped for half of their time and shared the machine with builds and tests. Neither has the grace
period or the gateway's threshold, and only B has the early trim. Each saved and audited all 36,000,000 records, and afterwards
each of the 100 validators had its shard of every batch.

| Window of 150 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| A: p99 (ms) | 639 | 1,056 | 1,214 | 852 | 814 | 2,486 | 1,568 | 861 | 940 | 1,155 | 1,084 | 1,053 |
| B: p99 (ms) | 1,433 | 1,002 | 824 | 1,086 | 1,115 | 1,305 | 1,017 | 1,687 | 1,584 | 1,438 | 1,544 | 1,317 |
| A: PSS without the gateway (MiB) | 213 | 233 | 249 | 249 | 249 | 260 | 272 | 267 | 271 | 278 | 282 | 290 |
| B: PSS without the gateway (MiB) | 212 | 229 | 233 | 238 | 244 | 251 | 254 | 269 | 272 | 270 | 285 | 286 |
| A: gateway (MiB) | 80 | 97 | 136 | 143 | 133 | 149 | 213 | 201 | 191 | 185 | 195 | 192 |
| B: gateway (MiB) | 110 | 134 | 125 | 138 | 139 | 146 | 144 | 167 | 181 | 178 | 187 | 189 |

The p99 no longer runs away, but its noise here is larger than the 25% that it may grow. Memory is not flat yet. Of the 57 MiB that
the validators gain from the second window on, the beacon ledgers account for 10. The rest is probably the buffers of the validators
that sync, repair or serve, which do so for an ever larger part of the cycle; that was not isolated, and the early trim gained little.

The work of a wipe is still linear in the log. At the end, ten validators took 5 s to sync and a mean of 17 s (A) and 21 s (B) to
repair, and the slowest repair took 35 s. On cores this busy, 30 minutes is about the limit. The next step would be to serve equal
requests from one read, or to let a validator vote while it repairs old shards.

## On separate machines

Three 30-minute runs at `b26c51e`, each alone on a shared 8-core machine, ended with 2.3, 1.6 and 1.4 times their first p99. Late in a run a
tenth or more of the validators are repairing at any time, and each of them was a silent leader. One that sees the others commit now resigns
at once. Five runs at `d610ce9`, which has other changes too, gave 1.07, 1.13, 1.30, 1.99 and 2.18. In the last two the p99 and the gateway's
memory jumped in the second window and did not come back; the cause was not isolated.

Letting a validator vote while it repairs old shards was not built: it would no longer have caught up before it votes.

The gateway's trim threshold of 2 MiB cost about 0.2 core at 300,000 records/s on eight machines. With 16 MiB that cost is within the noise,
and the gateway keeps more memory after a stall.

## Bounding the work of wipes

Each run is alone on a shared 8-core virtual machine, with the network on 4 cores, and was made once. The hosts are noisy: one build
began with a p99 of 170 ms on one, and a nearly equal build with 255 ms on another. The disks hold about 38 minutes of this load, so no run lasted an hour.

**0.2.0** went from 190 to 470 ms in 30 minutes, and from 286 to 432 MiB, of which the gateway gained 81. Idle time fell from 41% to 17%.
A profile gave these costs for one wiped validator, per height: 10 µs in the gateway, about 12 in its own repair and 9 in its sync. After an hour that is
about 1.7 cores for ten wipes per 30 s, which is all the idle time. No single symbol is over a quarter of any of them, so the work has to be bounded.

| Change | Result |
|---|---|
| Vote after 1 s of repair | On a log of 22 million records, 2 minutes each: p99 222 ms against 233, which is within the noise. It is what lets a repair be slow without costing the quorum. No vote depends on an old shard, and the validator counts as lost until it has them all. |
| The gateway gives repairs a sixth of a thread | In seconds with 20 to 30 validators repairing and nothing else, 1.5% of the writes took over 225 ms. In those of a block sync 6% did, and in those of the wipe itself 4%. |
| `SCHED_IDLE` for the sync, as a wrong guess | Validators no longer preempt on wake-up, so nice 19 seemed too little. But 9% of the writes took over 225 ms against 6%, and the sync took three times as long. Dropped. |
| Producers skip a leader that is syncing | It is connected but cannot know its turn, so each turn cost a timeout, as with a paused leader and unlike a partitioned one. Not measured by itself. |
| The wipe runs at nice 19 | Not measured by itself. |

The last two runs have all changes but `SCHED_IDLE`, with and without the gateway's limit. They also have a new pacemaker that was not tuned yet, which doubles the first
windows and so hides some growth, and a gateway that holds less. Each saved and audited all 36,000,000 records.

| Window of 150 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.0: p99 (ms) | 195 | 186 | 235 | 262 | 222 | 279 | 315 | 386 | 402 | 455 | 451 | 485 |
| No limit: p99 (ms) | 450 | 410 | 383 | 386 | 375 | 462 | 378 | 374 | 371 | 359 | 702 | 585 |
| **Limit**: p99 (ms) | 369 | 358 | 369 | 372 | 464 | 395 | 423 | 368 | 377 | 567 | 421 | 384 |
| 0.2.0: PSS (MiB) | 274 | 299 | 310 | 333 | 338 | 351 | 362 | 377 | 390 | 397 | 425 | 439 |
| No limit: PSS (MiB) | 265 | 302 | 314 | 319 | 332 | 341 | 345 | 346 | 356 | 358 | 371 | 386 |
| **Limit**: PSS (MiB) | 269 | 300 | 311 | 325 | 332 | 345 | 352 | 356 | 357 | 366 | 376 | 376 |

The latencies do not decide it, because the host took up to 15% of the cores in the last two windows without the limit. Idle time does: with the
limit it stayed at 24% from minute 12 on, and without it fell to 18% and was still falling. The price is that about 30 validators are repairing from
minute 20 on, so that wipes are postponed: 548 faults started, against 557. An earlier run with the limit and the old pacemaker held a cumulative p99
of 278 ms for 22 minutes and then slowed to a third of the block rate. That host also took much CPU time, but the cause was not proven.

Memory is not flat: it gains 32%. The gateway has 30 MiB of that. A validator's median goes from 2.0 to 2.4 MiB, of which its beacon ledgers are 0.1; most
of the rest is explained below. The replay after a plain restart is still linear in the log, and has no limit.

## What grew in a validator

The first guess was a structure that grows with the chain. But heaptrack, attached to three validators for three minutes, found only 140 to 180 KiB of new live
allocations in each, of which the two beacon ledgers were 28. A walk over the heaps of 77 honest validators, after 10 minutes of `chaos`, found the rest: on average 847
freed chunks in glibc's thread caches. They took 409 KiB, and kept another 117 KiB of their pages from a trim. A cache fills a size class only once its thread has freed
that size, so it grows for minutes.

The networks of each column ran at the same time on 8 cores, at 10,000 records/s:

| `glibc.malloc` tunable | Healthy, 100 s: resident heap (KiB) | CPU per block (ms) | `hostile`, 150 s: resident heap (KiB) | CPU per block (ms) |
|---|---|---|---|---|
| The default | 984 | 38.8 | 1,135 | 39.1 |
| `tcache_count=1` | 755 | 38.8 | | |
| `tcache_max=256` | 738 | 38.9 | 852 | 39.0 |
| **`tcache_count=0`** | 704 | 39.0 | 811 | 39.1 |

The gateway keeps its caches, since its peak rate was not measured without them. `grind_schedule` also kept the committed batches of its last turn, and now drops
them: the largest hostile validator fell from 11.7 MiB to about 3.

With both changes, ten minutes of `hostile` went from 156 to 195 MiB in windows of 50 s, with a peak of 218. It had gone from 181 to 247, with a peak of 278.
A later build gave 159 to 194, with a peak of 214. One run of 30 minutes of `chaos` saved and audited all 36,000,000 records, and started 546 faults:

| Window of 150 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| p99 (ms) | 206 | 305 | 313 | 327 | 225 | 333 | 294 | 309 | 255 | 215 | 283 | 193 |
| PSS (MiB) | 198 | 216 | 221 | 229 | 230 | 247 | 251 | 256 | 253 | 254 | 267 | 265 |
| Of which the gateway | 38 | 45 | 44 | 46 | 47 | 48 | 49 | 49 | 46 | 47 | 50 | 49 |

The p99 does not grow. Memory is 110 MiB lower at the end than before, but the last five minutes are still 29% above the first, and the peak is 336 MiB. Of those 59 MiB,
the beacon ledgers are about 12 by calculation, the gateway 8 and the supervisor about 5. The rest is probably the buffers of the validators that sync or repair: their
count rises from 1 to about 30 by minute 16, and from then on memory gains 4%. Sharing one ledger between a validator's replica and its read index would halve the first part, and was not built.

## Moving the history to disk

By the code, a validator still gained about 420 kB an hour: two beacon ledgers with their cutoffs, and its view changes. For 100 validators that is twice the 10% that memory may grow.
The supervisor kept a latency histogram for each second of an hour.

| Option for the ledgers | Outcome |
|---|---|
| One ledger for the replica and the read index | Not built: it only halves the slope, and puts a lock into the voting path. |
| Drop old rounds | Not built: reads need them, and a late round is inserted among them. |
| A mapped file | Not built: a full disk would be a SIGBUS, and a scan would make it resident again. |
| **An ordered map whose old pages are in a file** | Built. It serves rounds, transitions, cutoffs and view changes, and a clone shares its stored pages. 40 bytes per 32 entries stay. |

The runs below shared 24 cores with builds, at a load average of 150 to 400, so their latencies mean nothing. Each was made once. The figures are anonymous PSS unless stated.

| Change | Without | With |
|---|---|---|
| The paged ledgers | 42 MB an hour, by calculation | 1 MB, by calculation; too slow a slope to see in 12 minutes |
| The supervisor keeps 120 histograms | 18 MiB an hour, from 13 minutes | 4 to 10 MiB an hour, from two runs; the rest is its timeline, which has limits |
| A trim after serving a segment, on a log of 13 minutes | Validators 152 to 154 MiB | 147 to 156 MiB: no gain within the noise. It stays, since a longer log has more segments per second. |
| A trim after storing a segment | A heap walk found syncing validators with 4.5 MiB resident and 0.6 MiB live | Not measured by itself |

A heap walk over 100 validators gave a median of 594 KiB live after 5 minutes, and 654 KiB on a log of 17 minutes, with 846 and 904 KiB resident. In 100 s of heaptrack, the gateway's largest new live
allocations were its bounded caches: 10 MB of batches and 1 MB of filters. Slowing the gateway with heaptrack also took the validators from 147 to 214 MiB, so memory follows any backlog.

With all changes and the `compact` workload, 12 minutes saved and audited all 14,400,000 records:

| Window of 120 s | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Total PSS (MiB) | 180 | 204 | 207 | 218 | 218 | 215 |
| Of which the gateway | 33 | 43 | 45 | 50 | 50 | 49 |

The first minutes are low while caches fill and before each validator has led. Why the gateway took eight minutes to level off was not isolated. Smaller segments and repair groups would cut the
peaks further, for an estimated 10 to 15% more CPU time per repaired height, and were not tried. `compact` exists because an hour of `mixed` takes over 30 GB of disk.

## One hour

Three runs on three machines each saved and audited 72,000,000 `compact` records, and started about 1,080 faults.

| Run | p99 in the first and the last 5 minutes (ms) | Highest window | PSS in the first, the second and the last (MiB) | Of which the gateway |
|---|---|---|---|---|
| 1 | 100, 132 | 145 | 198, 208, 250 | 29, 31, 34 |
| 2 | 128, 199 | 199 | 199, 209, 250 | 29, 32, 38 |
| 3 | 198, 142 | 258 | 193, 207, 247 | 31, 34, 36 |

Memory gains 26 to 28% in the hour, where it gained 29% in half of one, and is level in the last 15 minutes. The goal of 10% is missed. The validators account for about 35 MiB and the
supervisor for 7. After 47 minutes the median validator had 1.5 to 1.7 MiB of anonymous memory, and about a third had 2 to 4.6 MiB. Whether those were the repairing ones was not checked.

## An hour on an overloaded host

`26391c7` ran `chaos` with `compact` records at 20,000/s beside compilers and other networks, at load averages of 40 to 375 on 32 cores. It saved
and audited all 72,000,000 records through 1,089 faults. The longest gap was 2.8 s. The mean PSS of its eight windows was 204, 219, 223, 259, 298,
258, 255 and 281 MiB, and their p99 between 168 and 4,719 ms.

On the same host, `dafb3c2` ran `hostile` with 1,000 validators at 5,000 records/s for 120 s. Every record got a receipt (p99 13.9 s), and the audit
passed. The resume took 124 s and 705,000 sockets, of which 74,000 were left 50 s later.
