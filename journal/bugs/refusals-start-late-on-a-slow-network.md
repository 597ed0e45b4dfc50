# Refusals start late on a slow network (open)

- **Found by:** a model tester of the [queue limit](../queue-limit.md), in one noisy run each with two gateways and with crashes of leaders.
- **How it showed:** At about twice the capacity, the first 429 came after 10 to 20 s. By then 166 MB were queued, admitted writes took 25 to 30 s, and nine got 504.
- **Cause:** The capacity needs four commits with the maximum window, and the window needs about five commits to reopen after a failed view. In the model, a network whose views fail more often than that never gets an estimate.
  The run with two gateways was not analyzed.
- **Fix:** None yet.
- **Failed attempt:** Samples with a reduced window counted while there were no others, scaled to the maximum window by the smallest one of the last three samples. In the model that erred both ways.
  A write of this overload still waited 34 s, and seed 25 of `outages_and_their_backlogs_cause_no_refusal` refused 170 writes of a sustainable load. The change was undone.
  A growing queue alone is no signal either: it also grows while the window reopens after an outage, whose backlog must drain without refusals.
- **Test:** `overload_of_a_slow_network_is_refused_before_writes_time_out` is expected to fail.
