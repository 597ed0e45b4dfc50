# A test of the findings after a wipe failed by chance

**Found by** a model tester. `consumers_the_dashboard_and_other_reads_hide_no_finding` failed in 2 of 5 runs: after the gateway's wipe, a proven `abandoned_write` was only suspected.

**Cause.** The checker waits 1.2 s for a retry, and a crash counts from the gateway's last heartbeat, up to 50 ms earlier. Only a `bench` of 1 s lay between the lost write and the wipe.
In the five fastest of 40 runs that took 1,248 to 1,279 ms, so the crash could start within the wait. A retry may then have been lost with the gateway, and "suspected" is right.
None of those runs failed, so the cause is inferred from these times and from the finding's open fact.

**Fix.** The test lets the wait pass before it goes on. Its assertions are unchanged.
