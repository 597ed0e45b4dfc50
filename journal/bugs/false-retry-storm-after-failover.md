# Waiting tasks that retry at another gateway get `retry_storm`

- **Found by:** the model tester `tables`.
- **Symptom:** 14 tasks with one idempotency key each wait for `Retry-After`, and get a receipt from another gateway, or from the same one after its restart. The finding stays.
- **Cause:** Only the process that reported a storm counts the [answers that withdraw it](false-retry-storm-of-waiting-tasks.md).
- **Open:** No fix was attempted. Each gateway would have to count answers by request before it knows of a storm, keep the counts in its event log, and report them in inquiries.
  Counting every storm as unchecked on several gateways, or after a restart, would erase true findings.
- **Tests:** `test_false_retry_storm_after_failover` in `tests/regressions` is expected to fail for the other gateway.
