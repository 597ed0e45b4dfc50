# Open: an old round waits for gateways that are down

**Found by:** a model developer, by reading. The test shows it on real processes.

**Symptom:** With gateways 0 to 18 down, a draw of gateway 19 is still pending 20 heights after a beacon outage has ended.

**Cause:** A writer leaves an entry to each writer of a lower index for two commits, and does not know which of them run.

**Why it is open:** No fix was tried. Without the wait, all gateways with draws on a round would submit it after an outage, and
the voters' checks would delay ordering. The draw does resolve.

**Tests:** `test_old_round_waits_for_stopped_gateways`, which is expected to fail.
