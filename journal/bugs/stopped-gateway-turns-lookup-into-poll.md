# While an unused gateway was down, a correct app got `duplicate_write`

- **Found by:** the model tester `clocks`. It was never released.
- **Symptom:** The app polled its key and stopped. 70 s later it looked up a lost write and then placed an equal bet.
- **Cause:** The fix of [the forgotten lookup](long-gateway-outage-forgets-lookup.md) keeps all readers while a gateway is down. The lookup continued the old poller, whose reads are no lookups.
- **Fix:** No request continues a reader that has been idle for 60 s. Such a reader only answers probes.
- **Cost:** None.
- **Tests:** `test_stopped_gateway_turns_lookup_into_poll`.
