# An old round waited for gateways that were down

**Found by:** a model developer, by reading. The test showed it on real processes.

**Symptom:** With gateways 0 to 18 down, a draw of gateway 19 was still pending 20 heights after a beacon outage had ended.

**Cause:** A writer left an entry to each writer of a lower index for two commits, and did not know which of them ran.

**Fix:** The running writer with the lowest index states each new round first, so the chain shows which one that is. The others
count their wait from its index. Every gateway requests the rounds of all draws, so stopped ones above it delay nothing.

**Cost:** If a busy gateway hides idle ones of a lower index, two can submit the same entry. Format 1 has no clocks, and keeps the wait.

**Tests:** `test_old_round_waits_for_stopped_gateways`.
