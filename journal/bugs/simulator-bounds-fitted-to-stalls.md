# Simulator bounds were fitted to stalls

- **Found by:** a model, reading the tests' history.
- **How it showed:** Several coalition tests had bounds above the goal (a p99 of 1 s, a gap of 2 s) or longer windows, and the worst known script had no test.
- **Cause:** The bounds followed what the system did.
- **Fix:** With [less backoff for leaders without a proposal](faulty-leaders-use-backoff-after-partition.md), the tests of old and stale replies meet the goal
  in place of 12 and 8 s. So do split views, and forgeries without the padded window. The gap under a hidden delay of 2 s is bounded by 50 s in place of 200.
  Tests with one producer that allowed one deposed honest leader in four allow none.
- **Bursts:** Three changes brought the burst scripts and `raise_deadlines` against five producers within the goal, for their tests' seeds. A peer's burst is half a second of its
  rate, so 4 messages at 100 validators in place of 16. A slow probe is repeated after `T / 2` in place of `T`. The initial slack is `0.7 T` again: bursts at new leaders
  then depose none in 12 seeds, against some in 6 of 12 with bursts of 16.
- **Still open:** Bursts behind two probes in one of 6 seeds (p99 1.19 s), `raise_deadlines` at 80 ms round trips (p99 1.34 s before and after), and honest leaders deposed under bursts and floods or with five producers.
  In the traces, probes took 12 ms while the flooded leader missed its deadline, so the producer cannot tell it from a slow hostile one. With five producers, ten probes
  within 100 ms took the cores from a new leader. These tests are marked `should_panic`, and search up to 100 seeds where only some fail.
- **Cost:** At over 50 validators, honest bursts are throttled sooner. A saturated machine gets up to twice as many probes. In the simulator, `flood_certificates` deposes
  25 honest leaders a minute in place of 16, at the same p99 (medians of 3 seeds). The p99 of `hostile` went from 113 to 108 ms (medians of 9).
- **Tests:** `crates/simulator/tests/stalls`.

| Highest p99 | Before | Burst of 4 | Earlier probe | Both | Both and `0.7 T` |
|---|---|---|---|---|---|
| Bursts behind two probes | 1.74 s | 1.31 s | 1.13 s | 0.95 s | 0.72 s |
| Bursts with silent predecessors | 1.03 s | 0.50 s | 1.23 s | 0.50 s | 0.43 s |
| Five producers | 1.43 s | 0.92 s | 1.55 s | 0.93 s | 0.93 s |
| A flood with `raise_deadlines` | Under 1 s | 1.02 s | 0.87 s | 1.02 s | 0.81 s |
