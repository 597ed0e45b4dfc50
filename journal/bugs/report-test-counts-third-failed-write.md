# The report's test of a lost quorum counted a third failed write

**Found by:** one of four full CI runs.

**Symptom:** In `tests/dashboard/report.test.ts`, "Failed writes" was 3 instead of 2. The test took 13 s, and 7 to 9 s in the
other runs.

**Cause:** Probably a slow disk; that run's logs are lost. The script gives 3 if its outage exceeds the SDK's attempt timeout
of 10 s. In 1,224 repetitions on a fast disk, `heal` and the recovery took at most 1.3 s. With each fsync delayed from the crash on:

| Delay | Runs | Seconds from `heal` to the receipt | Leaders' turns |
|---|---|---|---|
| 200 to 300 ms | 3 | 2.2 to 3.3 | |
| 350 and 400 ms | 2 | 7.0 (a count of 3) and 4.5 | 3 |
| 500 ms | 5 | 5.8 to 20 | 3 to 8 |
| 700 ms | 4 | 7.9 to 10 | 3 or 4 |

Release 0.3.0 took 15 s in one run at 500 ms.

**Fix:** None in the product. That test keeps its data on tmpfs, with the same script and assertions, and prints the nodes' logs
if it fails. A first change gave every report test a `--data-dir`, so that none covered a temporary directory.

**Cost:** None.

**Test:** The stall itself was [a separate bug](slow-fsyncs-depose-honest-leaders.md), with its own test.
