# A drift published nothing for 5 s after a resume

**Found by:** the model tester `ledgers`. It was a regression of [the wait for readings](stale-height-flags-timely-draw.md); no release has it.

**Symptom:** After `--from`, a `beacon_drift` of 3 s counted as fired, but published no round. So did one after a resume, with or without a gateway's
directory, and after a pause of the operators.

**Cause:** A writer without uncovered draws sends no reading. An operator could not tell that from a reading in transit, so only a timeout ended its wait.

**Fix:** An operator sends `HeightRequest` to a writer at each connection and at the start of each wait. Once its fence is committed, the writer replies with its
verified height, which the operator applies as a reading's, [if it is a gateway](stale-writer-exempts-known-draw.md). The wait ends when every gateway and every connected embedded client has replied.
A height applies only to rounds that are listed afterwards, so it exempts no draw on a known value.

**Cost:** Two small messages per connection, added to the unreleased wire version 6. The timeouts remain while a gateway is down or cannot commit its fence.

**Tests:** `test_drift_waits_for_idle_gateway`, `a_drift_starts_once_every_gateway_has_reported_its_height`, `a_drift_waits_for_a_connected_embedded_client`,
`a_reply_from_before_a_pause_does_not_end_the_wait` and `a_height_request_is_answered_once_the_fence_is_committed`.
