# Open: refusals lower the goodput of one core

- **Found by** measurement.
- **Symptom.** At 2 to 5 times the capacity, the network saves 15 to 50% of it, resets some connections, and needs up to 9 s to recover. Clients that time out within a second and reconnect, or retry without a key, [prolong that](../load-shedding.md#what-remains).
- **Cause.** A refusal costs a third as much as a small write, on an HTTP thread that is one of 100 runnable ones.
- **Direction.** [Count the refusals by cause](../queue-limit.md#what-remains), and make them cheaper. No fix has been attempted.
- **Test.** `test_refusals_lower_goodput` is an intermittent benchmark.
