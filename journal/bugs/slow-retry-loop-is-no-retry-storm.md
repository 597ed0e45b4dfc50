# A starved retry loop got no `retry_storm`

- **Found by:** the roulette example's `tight_loop` on shared cores, and the model tester `stalls`.
- **Symptom:** The loop got two refusals instead of hundreds. With six runs on two cores, five had no `retry_storm`.
- **Cause:** Both the refusals and the rule were limited by time: 8 repeats had to fit into the 900 ms of the window.
- **First fix:** Attempts with one key at intervals under 0.5 s counted as one loop, and 10 were refused. Slower loops still passed, and [three waiting tasks got the finding](false-retry-storm-of-waiting-tasks.md). No threshold can do better: under a `Retry-After` of 1 s, a loop at 0.6 s and two tasks that share a key and wait 1.2 s both send at 0, 0.6, 1.2 and 1.8 s.
- **Fix:** The rule is again 8 repeats within one `Retry-After`. The fault doubles that time whenever it passes without a pause of 0.95 s, and goes on refusing. A loop then has more attempts in each period, while waiting tasks pause, which ends the refusals.
- **Cost:** A client with a fixed delay under 0.95 s gets the finding, after up to 8 s of refusals ([20 s at first](waiting-tasks-are-refused-for-longer.md)), and a `count` ends such a fault only then. Tasks that share a key and start over 0.1 s apart wait 2 s more. A slow loop on refusals that no fault has caused gets no finding.
- **Tests:** `test_slow_retry_loop_is_no_retry_storm` in `tests/regressions`; `loop_is_a_storm_at_any_interval_below_retry_after`.
