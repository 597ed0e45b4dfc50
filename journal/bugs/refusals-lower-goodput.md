# Open: refusals lower the goodput of one core

- **Found by** measurement.
- **Symptom.** At 2 to 5 times the capacity, the network saved 15 to 60% of it, reset some connections, and needed up to 9 s to recover. Clients that time out within a second and reconnect, or retry without a key, [prolong that](../load-shedding.md#what-remains).
- **Cause.** The refusals took most of the time of an HTTP thread that is one of 100 runnable ones.
- **Partial fix.** [A refused body is dropped in the kernel](../cost-of-a-refusal.md). With requests of 56 kB, the goodput is 55 to 79%, nothing is reset, and the recovery is immediate. That entry has the failed attempts and the next step.
- **In turn with 0.5.0,** [the release candidate](../../docs/performance.md#slow-commits-and-overload) saved 69 to 92% at twice the capacity, but only 35 to 48% at five times, where two of three runs had resets.
  With clients that retry, one of three runs still lacked 16% of its receipts 35 s after the load.
- **Tests.** `discarded_upload_is_not_copied_and_leaves_the_next_requests_intact`. `test_refusals_lower_goodput` is an intermittent benchmark.
