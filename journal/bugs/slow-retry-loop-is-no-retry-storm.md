# A starved retry loop got no `retry_storm`

- **Found by:** the roulette example's `tight_loop` on shared cores, and the model tester `stalls`.
- **Symptom:** The loop got two refusals instead of hundreds. With six runs on two cores, five had no `retry_storm`.
- **Cause:** Both the refusals and the rule were limited by time: 8 repeats had to fit into the 900 ms of the window.
- **Fix:** Attempts with one idempotency key at intervals under 0.5 s are one loop. The window refuses 10 of them however long that takes, and the rule counts them together. All six runs on two cores then had the finding. Slower loops still pass, including the tester's, which SIGSTOP slows to over 0.5 s an attempt: two tasks that share a key and each wait 1 s can send a request every 0.5 s.
- **Cost:** A client with a fixed delay under 0.5 s that ignores `Retry-After` now gets the finding too, and up to 10 refusals. So could three or more waiting tasks that share one key and are evenly spread.
- **Tests:** `test_slow_retry_loop_is_no_retry_storm` in `tests/regressions`; `storm_needs_many_repeats_of_one_client_within_retry_after`, which had asserted that a loop at 250 ms passes.
