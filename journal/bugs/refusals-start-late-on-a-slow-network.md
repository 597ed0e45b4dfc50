# Refusals start late on a slow network (open)

- **Found by:** a model tester of the [queue limit](../queue-limit.md), in one noisy run each with two gateways and with crashes of leaders.
- **How it showed:** At about twice the capacity, the first 429 came after 10 to 20 s. By then 166 MB were queued, admitted writes took 25 to 30 s, and nine got 504.
- **Cause:** The capacity needs four commits with the maximum window, and the window needs about five commits to reopen after a failed view. In the model, a network whose views fail more often than that never gets an estimate.
  The run with two gateways was not analyzed.
- **Fix:** None yet. Samples with a reduced window could count if they were scaled to the maximum one. That overestimates a network whose failed views are part of its capacity, so it would detect only large overloads. It was not built.
- **Test:** `overload_of_a_slow_network_is_refused_before_writes_time_out` is expected to fail.
