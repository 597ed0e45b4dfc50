# A launch on a full disk took 124 s to fail

- **Found by:** the model tester `volumes`. It was a regression of the read-only start of gateways; no release has it.
- **How it showed:** Without space for a gateway's new log, `up` waited for its timeout.
- **Cause:** The gateway ignored the error in order to serve reads, but a launch needs writes too.
- **Fix:** It ignores the error only once the network has been ready.
- **Cost:** None.
- **Test:** `test_launch_waits_on_full_gateway_disk`.
