# Timers that follow the machine

All runs: 100 validators, 20,000 records/s, the `hostile` preset, 4 cores unless stated. Real runs last 40 or 60 s on shared 8-core virtual
machines, whose CPU time per block differed by a factor of two, so rows compare the same machines in sequence and are not alternated.
Simulated runs use the CPU model with the costs that cheaper votes and the new hot path were expected to give, 40 ms per block.

## Problem

Cheaper blocks allow a block interval of 30 ms instead of 62, and every timeout is a multiple of it. The timers of 0.1.0 came from a
calibration at launch and from the gaps between proposals. The first missed the app's load, and leaders control the second.

## In the simulator

| Change | Preset, median p99 of 16 seeds (ms) | 33 `timeout_flood`, of 8 | Kept |
|---|---|---|---|
| Interval 30 ms, epochs of 64, and the producer's complaint | 144 | 534 | |
| Without the extra base timeout after a pairing check | 146 | 517 | The rule is deleted. |
| Without an allowance for the validator's own late vote | 146 | 562 | Deleted too; it gained nothing on real machines either. |
| Amplification after 4 base timeouts instead of 1 | 144 | 446 | 2 |
| And a work deadline of 3 instead of 4 | 123 | 440 | Yes. Slow leaders had set the p99. |
| With amplification after 2, and no grace period | 118 | 496 | |
| A grace period of 1.5 times a timer's own delay | 126 | 382 | |
| A grace period of 3 times | 122 | 340 | Yes |

The complaint took a `lie_to_clients` view from its full 1.8 s, with polls for every receipt, to 90 ms, and a forger's in the preset from 126 to 57 ms.
The traces also showed two storms during a run of hostile leaders: all-to-all timeouts after 160 ms, 8,000 messages per view, and polls of up to 32
validators with two checks each. Both now wait about a second. Ignoring the signer bitmaps of a view's first blocks did not move the p99 of 33
`invalid_signatures` (441 and 404 ms), though it removes a search that the traces showed.

## On real machines

The simulator was wrong about the ratio that matters most. It has a median vote delay of 0.64 rounds, so four delays seemed a safe interval. Real rounds
took 16 to 20 ms at a median delay of 6 to 7 ms, because followers preempted the leader during its broadcast. The result was a metastable state: up to
eleven honest leaders in a row were deposed after four to nine blocks each.

| Step | p99 on five machines (ms) | Timeout certificates |
|---|---|---|
| Interval of at least 35 ms and 4 vote delays | 324, 338, 535, 691, 906 | 13 to 89 |
| 4 delays, with deadlines a third to a half longer | 170, 224, 242, 460, 556 | 7 to 40 |
| 7 delays | 153, 203, 245, 284, 293 | 5 to 11 |
| At least 30 ms, one announcement at a time, batches for the next leader, and no decay of the backoff in a failing view's first blocks | 168, 246, 276, 298, 388 | 6 to 32 |
| At least 28 ms, with the MAC and the vectorized pairing | 169, 198, 228, 281, 301 | 9 to 21 |
| At least 30 ms, timeouts forgotten at an acknowledgement, one more base timeout at a view's start, and `SCHED_BATCH` | 110, 112, 127, 136, 158 | 3 to 15 |

The fourth row also lowered the least interval, so it shows no gain by itself; the machines were at their limit. The last row has three changes, and
`validator-hot-path.md` has the scheduling policy alone: 125 to 265 ms fell to 140 to 182.

What the debug logs showed, in the order found:

- Each late batch woke all validators twice, for its announcement and its acknowledgement, which made the next batch late.
- A new leader's first block was nearly always empty, as the producer learned of the view when that block left.
- Each failing view committed three to six blocks, which undid more backoff than its failure added.
- Half of the depositions came from amplification. Timeouts could not be withdrawn, so those of separate late rounds added up to `f + 1`, and a relay
  that was overdue for a moment then broadcast them.

Holding the backoff in every view was a defect: with epochs of eight blocks it never decayed. It now holds only after a failed view.

With `SCHED_BATCH`, factors of 4, 5 and 7 vote delays gave the same p99 on 4 quiet cores (105 to 159 ms), and 7 used 0.1 to 0.2 cores less.

## Scarce cores

| Setting | 4 busy loops (ms) | 1 core (ms) | 2 cores with the generator (ms) |
|---|---|---|---|
| 7 vote delays | 643, 939, 1,301 | 1,067, 3,097, 5,354 | 200, 318, 467 |
| 5 vote delays | 637, 764, 837 | 1,338, 1,622, 10,445 | 240, 293, 1,144 |
| 7, with all deadlines a quarter to a third longer | 351, 447, 588 | 587, 927, 3,426 | 207, 378, 396 |
| Longer gaps between proposals, and 0.8 of the interval's excess over 40 ms added to the base timeout | 590, 764, 803, 904 | 787, 1,095, 1,230, 1,524 | 248, 316, 404, 480 |
| The same with 1.6 | 332, 405, 458, 751 | 544, 725, 1,312, 1,791 | 207, 560, 589, 679 |
| 0.8, and 9 vote delays | 383, 455, 480, 555 | 1,080, 1,337, 1,868, 2,920 | 254, 283, 529, 694 |

Longer deadlines everywhere would let a slow leader hold every record for 150 ms on a quiet machine. So the slack grows with the interval instead, by 1.4.
On one core a hostile leader's view costs 0.5 to 1.2 s at any of these settings, and the seed decides how many come in a row.

## A throttled disk

At 3,000 operations a second the disk allows about 11 blocks a second, but it is fast until its burst is spent. The median delay stayed low, the interval
returned to 30 ms, and the next stall deposed the leader.

| Interval | Hostile p99 (ms) | Healthy p99 (ms) | Healthy timeout certificates |
|---|---|---|---|
| 7 median delays | 1,149, 4,080, 5,415 | 1,122, 1,221, 1,508 | 15 to 27 |
| 5 median delays | 1,852, 3,772, 5,583 | 762, 866, 988 | 24 to 31 |
| 7, and 1.25 times the third longest delay with a slow decay | 811, 1,054 | 424, 1,305 | 2 |
| The same with the second longest | 725, 968 | 376, 1,174 | 1 and 2 |
| Twice the third longest | 1,056, 1,803 | 1,223, 1,358 | 1 |

The third row is kept. In twelve pairs of runs without a cap, over all three settings, the p99 was higher with the bound in six. The slow healthy runs
had only 3 to 9 blocks a second. The likely cause is seven times a median that was itself a whole round, so the interval now exceeds two delays by 100 ms at most.
