# A restarting gateway reset the validators' timeouts

- **Found by:** the model tester `chronicles`, on real processes.
- **How it showed:** One of 4 validators was partitioned, and a needed voter had a delay of 10 s. While one gateway restarted every 3 s, the other's first receipt took 238 to 271 s, against 75 to 109 s without restarts. The stall was quadratic in the delay.
- **Cause:** A new process's first probe states the least base timeout, and validators used the latest probe of any producer. Their no-commit timeout fell to 3 s, so they ended each view, and only added a second per view.
- **Fix:** The no-commit timeout also takes the longest base timeout that any producer has last stated within 5 s. A producer with a late batch probes every second. In the simulator, that case takes 56 to 58 s, and a delay of 30 s takes 169 to 235 s. On real processes it took 73, 89 and 90 s.
- **Rejected:** Keeping each producer's report for its whole lifetime of `2 s + 4 T`. A producer that had measured a long outage and then stopped would disable the slow path for a multiple of that outage.
- **Cost:** With several producers, the slow path starts up to 5 s later.
- **Limit:** A new process replaces its predecessor's report. So a restart of the only gateway can still end one view.
- **Test:** `stall_beside_a_restarting_producer_is_linear_in_the_delay_of_a_needed_voter`.
