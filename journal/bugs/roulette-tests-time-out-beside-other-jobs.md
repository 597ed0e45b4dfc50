# The correct roulette service timed out beside other jobs

- **Found by:** `scripts/test`, which then ran the example alone and blamed its validators.
- **Symptom:** Under `app-suite`, tests of the correct service exceeded Vitest's timeout of 5 s.
- **Cause:** The example ran all 24 tests at once in one Node.js thread. They need about 0.9 s of its time, the largest part in `fetch`, and each test's timeout covered all of it, besides 1.3 s for the faults.
- **Fix:** Four tests run at a time, and `fetch` is compiled before the first. The timeout and the preset are unchanged.
- **Cost:** The suite takes about 10 s, not 2 s.
- **Tests:** `tests/examples/test_roulette.py`, which `scripts/test` runs beside the other jobs again. One run with all 24 tests at once still runs alone.

The slowest test of each of two or three runs, with the network, Vitest and busy loops pinned to one core of a loaded machine:

| Concurrent tests | 5 busy loops | 10 busy loops |
|---|---|---|
| 24 | 6.0 to 6.6 s | |
| 6 | 3.2 to 3.4 s | 5.0 to 5.4 s |
| 4 | | 3.9 to 4.4 s |
| 4, with `fetch` compiled first | 2.4 to 2.7 s | 3.2 to 3.9 s |

Both games and all their defects then ran on seeds 201 to 220, at a load average of 170 to 340 on 32 cores. 539 of 540 runs had their expected result. In the other, at 337,
two tests of the correct service took 5.1 and 5.4 s: even a retry after 40 ms arrived after 380 ms. Before the change, all 520 runs on seeds 101 to 120 had theirs, at up to about 240.
