# A CPU model in the simulator

## Problem

Of 15 timing rules that were disabled one by one, 11 broke no test. The simulator could not see them. Computation took
no time in it, and its producer was a copy that announced every batch, where the real one announces only late ones. So
each timer change was judged by a few noisy real runs of 60 s.

## The real producer

`Producer` now takes time as a parameter and returns outputs. The decision to seal, the window and the beacon poll moved
into it from the client's task; only compression and erasure coding run outside. The write queue stayed a separate value,
so that HTTP handlers append under a lock of their own and never wait for a pairing check.

The simulator replaces `seal_batch` with payloads that have the real size and valid Merkle paths. Real sealing was not
tried: no simulated validator decodes a payload.

Two scripted tests had passed only because of the copy:

- The burst deadline (1.35 intervals) applies only to announced work, and the real producer announces after 1.75. The
  test now announces a batch itself.
- `slow_leader` lost a turn in 4 of 11 seeds. Its own replica had verified a certificate and so allowed 2 units, while
  the voters allowed 1.35.

## The model

A process handles an input at the moment that it gets a core. The signature scheme counts what the handler used, and
the outputs leave once that cost is paid, one recipient after the other. An fsync frees the core, and the process then
queues for one again. The checkers still see each output when it is produced.

| Operation | µs | Source |
|---|---|---|
| Signature | 230 | 203 in `certificate-cost.md`, on a quiet core |
| Pairing check | 1,250 | The middle of the measured 1,100 to 1,400 |
| Aggregation, per share | 19 | 1,252 for 67 shares |
| Ed25519 check | 60 | 50 to 70 |
| Fsync | 100, and 400 blocked | 10 ms for 100 processes that only receive, sync and reply. The blocked time is a guess. |
| Wakeup, input, message, KiB | 60, 20, 20, 2 | Guesses, chosen so that a healthy block sums to about 80 ms |
| Gateway, per record | 14 | 0.3 cores at 20,000 records/s. The split into 6, 3 and 5 is a guess. |
| Disk operations per fsync | 2.7 | A round takes 90 ms at 3,000 operations a second |

The table in the code has since taken the signature, pairing and aggregation costs of `vote-scheme.md`.
The costs were set once, before the first run, and not adjusted. The CPU time per block is thus an input, and the
latencies are predictions.

Rejected on paper: sharing the cores as a fluid, in which all 100 votes finish together and a quorum is no faster than
the slowest voter; and measuring the handler's real CPU time, which would end reproducibility.

**One wrong guess.** The first scheduler weighed each thread against each busy loop, so 100 runnable validators took
most of the cores: a median p99 of 732 ms beside 4 loops (6 seeds, 630 to 1,279), against a real 1.2 to 2.3 s. The
supervisor calls `setsid`, and with autogroup scheduling Linux divides a contended core equally between sessions.
Modelling that was the only change made after seeing a result. A host without autogroups should be nearer the first figure.

## Against real runs

Commit `bcc377a`, which has the consensus rules of 0.1.0, with the preset limited to that release's 14 behaviors:
`wildgate simulate --seed 0 --seed-count N --load PRESET` and the flags of each row. The real figures are those of
0.1.0 on shared virtual machines, and were not measured again. All values are p99 in ms.

| Case | Real | Simulated: median (range) | Seeds | Verdict |
|---|---|---|---|---|
| Healthy, 4 cores | 190 | 188 (187-190) | 5 | -1% |
| Hostile, 4 cores | median 364 of 77 runs | 335 (264-458) | 20 | -8% |
| Hostile, beside 4 busy loops | 1,200-2,300 | 2,094 (1,434-3,467) | 10 | In the range; +20% on its middle |
| Hostile, 1 core | 8,000-15,000 | 6,532 (3,840-9,730) | 10 | **18% below the range; -43% on its middle** |
| Hostile, 2 cores | 730, 1,591, 2,548 | 679 (425-1,790) | 10 | **-57%** on the median of three |
| Healthy, 2 cores | 337, 344, 349 | 455 (448-464) | 5 | **+32%** |
| Hostile, 3,000 disk operations a second | 570 | 880 (496-1,360) | 10 | **+54%** |

A healthy run uses 1.81 cores (real: 1.5 to 2.0) and 81 ms per block (74 to 95). Of the real hostile runs, 14 of 77 were
above 500 ms, and of the simulated ones none: the model has one machine speed and no host that takes time away. Under
the disk limit a healthy simulated run has 1 timeout certificate, and a real one had 7.

Real machines differ by more than the overloaded cases tolerate. With the costs scaled to each end of the real range
(medians of 10 seeds; 1 when healthy):

| Healthy CPU per block | Healthy | Hostile | Beside 4 busy loops | 1 core |
|---|---|---|---|---|
| 74 ms | 185 | 322 | 1,110 | 4,304 |
| 81 ms, the default | 188 | 335 | 2,094 | 6,532 |
| 94 ms | 211 | 373 | 5,422 | 16,241 |

Both real ranges lie within that spread. No single speed is in the middle of both, so the costs were left alone. One
candidate for the gap on 1 core is work that does not shrink with the block rate, such as reports and the supervisor,
which the model lacks; that was not tested.

With 33 validators of one behavior, as the median of three runs each. The real ones are from `docs/performance.md` of 0.1.0.

| Behavior | Real | Simulated | Behavior | Real | Simulated |
|---|---|---|---|---|---|
| `silent` | 280 | 234 | `withhold_certificate` | 269 | **704** |
| `stall_leader` | 212 | 258 | `invalid_signatures` | 827 | **1,143** |
| `slow_leader` | 311 | **436** | `timeout_flood` | 317 | **889** |
| `censor` | 436 | 342 | `omit_beacon` | 391 | **267** |
| `equivocate` | 470 | 434 | `forge_beacon` | 203 | 189 |
| `discard_parent` | 218 | 195 | `forge_records` | 182 | 187 |
| `withhold_data` | 192 | 191 | `lie_to_clients` | 296 | 286 |

Nine of 14 are within 30%. The two large misses are not explained. The real runs of those two behaviors spread from 246 to
960 and from 219 to 1,799 ms, so three runs say little.

## Cost

A seed of 60 s takes about 7 s of one core, a fifth of it in SHA-256 of blocks and shards. A quarter of the random
`chaos` seeds now run on a drawn machine, so that rules which depend on measured delays meet crashes and partitions too.

## The second calibration

With learners and the cheaper vote, the model took 37 ms per block on 4 cores and 55 ms on one, where real runs of `hostile` and `game` took 22 and 25 ms. It called one core overloaded at an interval
that real processes ran with a third of the core idle. The new values come from the CPU times in the [timing log](where-the-time-goes.md) of two runs with 177,000 votes.

| Operation | Before; now (µs) | Measurement |
|---|---|---|
| Wakeup, fsync, signature | 60, 100, 35; 25, 40, 30 | A whole vote has a median of 166 to 169 µs, with its log line. The model's sum is now 155 instead of 255. The split is a guess. |
| Input, message | 20, 20; unchanged | A broadcast to 71 takes 1.3 to 1.7 ms, and a status reply 30 to 70 µs. So floods cost what they did, apart from the wakeup. |
| Pairing check, further claim | 350, 100; **450, 150** | The leader's step that forms a certificate takes 0.84 ms, and a vote with a combined check 0.65 ms. The old values were those of a warm cache. |

The model also had no priority for the leader, and gave followers nice 5 instead of 14. At a base timeout of 20 ms, the probes of five producers then kept the leader from sending a commit's report for 20 ms,
and 20 of 36 honest leaders were deposed. With the product's weights, 0 of 17 are.
