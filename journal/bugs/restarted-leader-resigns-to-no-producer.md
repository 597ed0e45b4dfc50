# A restarted leader resigned to no producer

- **Found by** a model tester, from rare failures of `test_probes_on_slow_disks_depose_honest_leaders`.
- **How it showed.** Every fsync of 4 validators takes 0.5 s, and two of them crash and restart. Most recoveries took under 6 s, and some 7 to 10.3 s. No record was lost.
- **Cause.** A leader that restarts with an open proposal resigns in its first step, before the replica has seen a producer's connection. A validator sent its timeout
  to a producer only in the step in which it timed out, and the slow path repeats it only to validators. So the producer waited for the view's whole deadline,
  which was up to 7.7 s after the heal. Of the 8 slowest recoveries in 144, 7 had such a leader.
- **Fix.** A validator sends a view's timeout to the first producer as soon as one is connected, still once per view.
- **Test.** `leader_that_resigned_without_a_producer_tells_the_first_that_connects_once`.

## Result

The regression test's six recoveries, on 16 to 32 networks at once that share 4 cores:

| Build | Recoveries | Of 7 s or more | The longest |
|---|---|---|---|
| Before the [fsync margin](slow-disk-deposes-honest-leaders.md) | 96 | 5 | 10.0 s |
| With that margin | 288 | 8 | 10.3 s |
| With this fix, 288 of them beside the simulator's tests | 480 | 0 | 6.4 s |

## Limits

- With 48 such networks and two of 31 validators on those cores, a restart alone took up to 7 s, and 14 of 288 recoveries took over 10 s despite the fix.
- A follower that crashes in the fsync of its vote does not send that vote after its restart. If a quorum needs it, the view lasts until its deadline. One such recovery took 7.5 s.
