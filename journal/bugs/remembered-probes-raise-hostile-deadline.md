# Two slow probes gave hostile leaders a deadline above the latency goal

- **Found by:** the simulator, after unrelated changes had altered a test's schedule of events.
- **How it showed:** With `raise_deadlines` and round trips of 20 ms, the p99 was 1.41 s against a bound of 1.1 s. Five other seeds had 0.78 to 0.94 s.
- **Cause:** A coalition can slow two probes. The producer remembered up to 100 ms of that time, and a hostile leader used the resulting deadline.
- **Fix:** It remembers up to 80 ms. The six seeds have 0.64 to 0.90 s. This limits the attack's gain, and does not remove it.
- **Still open:** At round trips of 80 ms, one of six seeds exceeds that test's 1.4 s, with 1.89 s. Three did before, with up to 1.65 s.
- **Failed attempts:** Repeating a slow probe after 100 ms gave up to 1.03 s, but 2.41 s at 80 ms. A limit of 60 ms gave up to 0.64 s, but is close to [a variant](../producer-deadline.md) that deposed many honest leaders on real machines.
- **Cost:** A machine that stalls repeatedly for over 80 ms has less margin. Simulated `hostile` networks, and healthy ones with four busy neighbors, have the same traces as before. Real machines were not measured.
- **Tests:** `raise_deadlines_keeps_the_bounds` in `crates/simulator/tests/stalls/round_trips.rs`.
