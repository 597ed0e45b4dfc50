# Simulator bounds were fitted to stalls

- **Found by:** a model, reading the tests' history.
- **How it showed:** Several coalition tests had bounds above the goal (a p99 of 1 s, a gap of 2 s) or longer windows, and the worst known script had no test.
- **Cause:** The bounds followed what the system did.
- **Fix:** With [less backoff for leaders without a proposal](faulty-leaders-use-backoff-after-partition.md), the tests of old and stale replies meet the goal
  in place of 12 and 8 s. So do split views, and forgeries without the padded window. The gap under a hidden delay of 2 s is bounded by 50 s in place of 200.
  Tests with one producer that allowed one deposed honest leader in four allow none.
- **Still open:** Bursts before a hostile leader stops (p99 up to 2.1 s, gap 2.2 s), `raise_deadlines` against five producers or at 80 ms round trips, honest leaders
  deposed under floods or with five producers, and the backoff's small steps. Their strict tests are marked `should_panic`.
- **Attempt:** A message burst of 4 in place of 16 brought the p99 of the two worst burst scripts to 0.2 to 0.6 s, and that of five producers below 0.9 s.
  It did not help with floods or round trips, and one seed had 4 of 36 honest leaders deposed in place of none. It also slows honest bursts, and was not run on real processes, so it was not kept.
- **Cost:** The `stalls` tests take longer.
- **Tests:** `crates/simulator/tests/stalls`, and `backoff_grows_as_fast_with_a_producer_as_without`.
