# The log of a diverged copy kept a gateway unready

- **Found by:** the model tester `gateway`.
- **Symptom:** It answered 503, "waiting for the validators to commit its fence", without end.
- **Cause:** The gateway trusted its log, and took each segment that did not extend it for a lie. It also reported the foreign block as confirmed.
- **Fix:** After 2 s without its fence, it compares block hashes with the validators, and exits with the name of the file once more than `f` differ. It confirms nothing before its fence.
- **Rejected:** Waiting for a segment that does not extend the log misses a copy that is longer than the chain. Deleting the log could destroy the only copy of records that the validators have lost.
- **Cost:** Up to ten HTTP requests a second while a fence is overdue.
- **Tests:** `test_diverged_gateway_log_hangs`.
