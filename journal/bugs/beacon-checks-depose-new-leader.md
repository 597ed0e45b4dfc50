# On a busy core, beacon checks depose a new epoch's leader

- **Found by:** The simulator test `the_draws_of_a_short_outage_do_not_wait_for_idle_time`, after [commit proofs were fsynced](export-after-power-loss-lacks-receipts.md).
- **Symptom:** With 100 validators on one core that is 79% busy, the p99 after a beacon outage was 1.6 times that without one. The bound is 1.5. The assertion was at first marked as expected to fail.
- **Cause:** It is older than the fsync, which mainly changed the seeds that fail. In the five failing seeds that were traced, the slowest commits came 7 to 8 s after the outage; in the three that were read in full, an epoch started inside the check window of an ordinary round. An epoch's first blocks leave no idle CPU time, so validators verify the round on their voting threads, while the operators publish their missed rounds. The honest leader missed its deadline and was deposed.
- **Fix:** The first new epoch in a check window postpones the checks on the voting threads, and the window's end, by the existing wait for idle CPU time. No constant changed.
- **Cost:** Under load, such a round is committed up to 40% of a window later: at most 0.4 s.
- **Side effect:** In 20 seeds of the bursts with silent predecessors, the longest stall fell from 2.5 s to 1.04 s, and the highest p99 from 2.3 s to 1.03 s. The attack was not adapted to the new timing.
- **Still open:** The fix only halves the share of seeds above the bound. The worst of 40 has a ratio of 3.0.
- **Tests:** The test above, with its original bound, seed and workload, and `only_the_first_new_epoch_extends_a_window`. `the_end_of_a_short_outage_keeps_the_p99_ratio_for_the_worst_seed` is expected to fail.

| Variant | Seeds above 1.5 | Mean p99 without an outage | Mean p99 after one |
|---|---|---|---|
| Without the fsync, initial slack `0.7 T` | 17 of 60 (10 of the first 40) | 443 ms | 578 ms |
| With the fsync, initial slack `0.9 T` | 19 of 60 (12 of the first 40) | 434 ms | 614 ms |
| **The fix** | 6 of 40 | 386 ms | 494 ms |
| Failed: broadcasts wait behind the fsynced report | 24 of 60 | 449 ms | 660 ms |
| Weaker: the fix without postponing the window's end | 8 of 40 | 392 ms | 527 ms |
| Rejected: operators publish no missed rounds | 6 of 40 | 434 ms | 485 ms |
| Rejected: that and the fix | 5 of 40 | 386 ms | 464 ms |

The failed variant passed the test's seed only because it raised the p99 without an outage. Publishing the missed rounds is the documented effect of `release_backlog`.
