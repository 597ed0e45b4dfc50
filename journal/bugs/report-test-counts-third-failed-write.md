# The report's test of a lost quorum counted a third failed write

**Found by:** one of four full CI runs.

**Symptom:** In `tests/dashboard/report.test.ts`, "Failed writes" was 3 instead of 2. The test took 13 s, and 7 to 9 s in the
other runs.

**Cause:** Not found. The same script gives 3 if its outage exceeds the SDK's attempt timeout of 10 s, so the count was
probably right, and `heal` or the recovery took about 6 s. In 1,224 repetitions, with debug and release builds and beside
compilations, both together took at most 1.3 s. The test deletes its logs. A slow disk is one guess: under load `heal` takes
up to 0.85 s, where the slowest runs of release 0.3.0 spent 16 ms in it.

**Fix:** None. The test is unchanged.

**Cost:** None.

**Test:** That test, which shows it only by chance.
