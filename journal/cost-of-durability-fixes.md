# What the fixes of losses cost the main job

Two fixes add work to each block: a vote [stores its signature](stored-votes.md), and a commit [renames a file](launch-evidence.md) before its receipts.
Others touch the path of each write. Their authors timed them only on a busy machine, so the whole set ran against 0.5.0.

`DURATION=30s scripts/measure hostile hostile-1-core` ran alternately, three times each, on a quiet EPYC with 32 cores. The new commit was `bb7e2baf`.

| Case | 0.5.0 | With the fixes |
|---|---|---|
| 4 cores: p50 (ms) | 42.6, 42.3, 42.1 | 42.7, 42.5, 46.4 |
| The same: p99 (ms) | 78, 59, 68 | 76, 71, 111 |
| The same: cores used | 1.63, 1.59, 1.56 | 1.65, 1.59, 2.13 |
| The same: disk (MiB); leader turns | 363 to 365; 30 to 38 | 368 to 370; 34 to 35 |
| 1 core: p50 (ms) | 161, 158, 167 | 157, 162, 162 |
| The same: p99 (ms) | 484, 234, 229 | 204, 427, 213 |

The log is about 1% larger. Two of the three runs show no other cost. The third used a third more CPU time on 4 cores, for a cause that was not examined;
each run had its own seed. Three runs cannot exclude a p99 that is a few milliseconds higher.

## With the fixes of liveness and the verdicts

These add heartbeats, a response header and work in the checker. `bench --scenario hostile --duration 30s` ran alternately against 0.5.0 on the same kind of machine. The new commit was `e5e179f3`.

| Case | 0.5.0 | With the fixes |
|---|---|---|
| 4 cores, on a disk: p99 (ms) | 95, 58, 89 | 80, 80, 63 |
| The same: leader turns | 33, 30, 37 | 35, 39, 29 |
| 1 core, on a disk: p99 (ms) | 214, 228, 209 | 371, 554, 239 |
| 1 core, on tmpfs, 24 runs: median and highest p99 (ms) | 214; 367 | 213; 550 |

The third row looked like a regression, but each run had its own seed and only 7 to 9 leader turns. The last row therefore has seeds 1 to 8 three times, eight networks at a time on separate cores.
Its medians are equal, and every run above 230 ms had a failed view. The two worst runs of all are the new commit's, so a longer failed view in rare cases is not excluded.
