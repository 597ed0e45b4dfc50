# Open: a failover escapes a request fault's `retry_window`

- **Found by** [the history check](../history-check.md).
- **Symptom.** A write that gateway 0 has refused twice is saved at once through gateway 1. A fault's delay is escaped in the same way.
- **Cause.** Each gateway keeps the windows of the writes that it has selected.
- **Direction.** Keep them with the key, at the holder of the write lease. No fix has been attempted.
- **Test.** `test_failover_escapes_retry_window` is expected to fail.
