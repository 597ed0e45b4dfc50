# The end of a beacon outage slows ordering on a saturated core

**Found by:** the simulator's measurements of [a backlog's pace](../backlog-pace.md).

**Symptom:** On one core that is 79% busy, 4 of 40 seeds have over 1.5 times the usual p99 in the 12 s after a 30 s outage, and the
worst 2.5 times. Beside a busy neighbor, which leaves no idle time, the median p99 is 2.4 s.

**Cause:** Every voter has to verify the backlog and the newest round. Without idle time, those checks run on the voting threads, and
honest leaders miss their deadlines. In some seeds the outage also changes the schedule, which then has a silent leader.

**Failed attempts:** Each ran on those 40 seeds, with an earlier producer's deadline unless it says otherwise.

| Change | Seeds over 1.5 | Worst ratio | Draws ready, at most |
|---|---|---|---|
| None | 6 | 3.0 | 4.9 s |
| The preview's timeout is 8 windows, not 1.4 | 7 | 2.6 | 11.1 s |
| It is 1.5 windows | 13 | 2.4 | 5.2 s |
| That, with the fallback from 10% or 70% of it, not 40% | 7, 40 | 5.3, 6.1 | 5.1 s, 5.8 s |
| That, with a spread of 0.3 windows, not 0.75 | 13 | 2.8 | 5.2 s |
| The overdue round that ends the outage gets no window, and leaders leave it to the preview | 2 or 3 | 1.6 | 4.8 s |
| The same with today's deadline | 4 | 1.8 | 4.8 s |

The last change was dropped: as many seeds failed as without it, and the median beside a busy neighbor rose to 2.7 s.

**Since [learners](../learners.md):** The 79% case leaves more idle time, and the search for a failing seed was stopped without a result. The case of a busy neighbor remained. There every check takes its time from ordering, so only spreading the checks helps, and that delays the draws.
With seed 1, whose usual p99 is 281 ms:

| Timeout of a short preview, in windows | p99 | Draws ready after |
|---|---|---|
| 2.5, as today | 874 ms | 7.0 s |
| 4 | 380 ms | 10.7 s |
| 8 | 350 ms | 19.9 s |

The second row would close this bug, but the first test below requires the draws within 8 s. We have kept that limit.

**Fix:** The worst second was the first, in which the operators computed the requested rounds at once, beside the newest round's checks. They now [take twice as long for that](../background-bursts.md), and publish their own backlog
after the preview. [Hints](../beacon-hints.md) make a round's check 44% cheaper, and a backlog's 24%; the simulator's costs have those measured ratios. Seeds 1 to 8 have a p99 of 280 to 339 ms against a usual 260, and the draws take 7.3 s.

Hints alone passed with seed 1, until a shorter usual p99 made 7 of 12 seeds fail again.

**Tests:** `the_end_of_an_outage_barely_slows_ordering_beside_a_busy_neighbor`, and `the_draws_of_a_short_outage_do_not_wait_for_idle_time` with 8 seeds.
