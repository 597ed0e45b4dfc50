# A slow disk deposed honest leaders

- **Found by** a model that measured [32 networks on one disk](../fsync-offload.md). An honest leader was deposed in 29% of the turns, against 5% with release 0.5.0.
- **How it showed.** A temporary patch logged each missed deadline. Three quarters of the honest leaders' were in views that had commits, with a base timeout `T` of about 130 ms.
  A follower's fsync took 77 ms and a leader's 35 ms, so one round took about as long as `T`. A batch needs up to four rounds and had `3 T`, so each leader's slack ran out within seconds.
- **Cause.** A round has two fsyncs in a row, and a probe has one. Up to 150 ms, a probe's time also [counts half](../block-interval.md), since hostile bursts can cause as much. The congestion margin
  needs 16 commits and a new view to make up for that. Release 0.5.0 had the same rules. Its fsyncs were so slow that most of a probe's time counted in full; the faster build moved these networks into the discounted range.
- **Fix.** A probe reply states the shorter of the validator's last two fsyncs. Each batch gets a margin of three times the part of two median fsyncs above `I / 2`. That part counts up to the discounted time, so the margin is at most 450 ms.
  Hostile validators are too few to move the median beyond an honest report. Probes for a late batch leave as early as before, and each result replaces the margin.
- **Tests.** `crates/simulator/tests/stalls/slow_disks.rs`, and `slow_fsyncs_extend_the_deadline_by_a_bounded_margin_unless_only_f_validators_report_them`. The simulator now reports its fsyncs to the validators, as the driver does.

## Result

32 `hostile` networks for 30 s on 32 cores, alternately. One prototype binary had the margin on and off.

| | Without | With |
|---|---|---|
| Honest leaders deposed | 49, 69, 37 | 1, 0, 0 |
| Turns | 225, 245, 198 | 127, 144, 178 |
| Hostile leaders deposed | 42, 57, 36 | 9, 18, 31 |
| The median network's p50 (ms) | 559, 562, 619 | 537, 520, 468 |
| The median network's p99 (ms) | 1,376, 1,491, 1,332 | 1,293, 1,347, 1,347 |
| The worst network's p99 (ms) | 2,005, 3,232, 2,382 | 1,813, 2,509, 1,848 |

## Costs and limits

- On such a disk, a leader that stops is deposed up to 450 ms later. Its successors get no margin for the batches that are already late.
- Fewer turns also means fewer hostile ones, which explains part of the latencies above. `slow_leader` does not use the margin, so a leader that did could be that much slower.
- Fsyncs of about one block interval get a small margin, and still cost a simulated network's first few leaders their turns, until the congestion margin has grown.
  `fsyncs_of_one_block_interval_depose_none_of_the_first_leaders` is expected to fail.
- With fast fsyncs nothing changes beyond the seeds' noise: 8 simulated `hostile` networks had a mean p99 of 100 ms instead of 97 on 4 cores, and 412 instead of 397 on one.

## Wrong guesses

The simulator ran 8 `hostile` networks for 30 s, with fsyncs whose mean changes every 300 ms. The cells have the deposed honest leaders and the mean p50.

| Variant | Fsyncs of about 20 ms | About 40 ms |
|---|---|---|
| Before | 17; 218 ms | 9; 436 ms |
| No [probe delay](../delayed-probes.md), the first suspect | 22; 220 ms | 7; 438 ms |
| No replies from a timer, the second suspect | 29; 212 ms | 58; 433 ms |
| A probe's time counts in full | 11; 230 ms | 0; 463 ms |
| `T` is at least five fsyncs | 6; 238 ms | 1; 483 ms |
| A margin of six times the part of one fsync above `I / 2`, nearly the final rule | 7; 214 ms | 0; 425 ms |

A longer `T` costs latency, because leaders stretch their block interval up to it. With real processes, passing the leader's fsyncs to the kernel's workers too made them slower, and 100 honest leaders were deposed instead of 38 and 46.
