# A forwarding gateway answered the retry of a saved key with 504 or 429

- **Found by:** a model tester.
- **Symptom:** Without a quorum, the retry waited behind 300 other writes, or met the full queue.
- **Cause:** All 256 requests to the holder waited for commits, and the capacity check looked only in the local table.
- **Fix:** A congested gateway looks the key up at the holder, on separate connections. [The design](../one-decision-per-write.md).
- **Cost:** A round trip for each keyed write under congestion.
- **Tests:** `test_retry_of_a_saved_key_overtakes_waiting_writes_and_a_full_queue`.
