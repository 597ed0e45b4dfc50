# A failover escaped a request fault's `retry_window`

- **Found by** [the history check](../history-check.md).
- **Symptom.** A write that gateway 0 had refused twice was saved at once through gateway 1. The window of `lose_response` and the delay of `hold_write` were escaped in the same way.
- **Cause.** Each gateway kept the windows of the writes that it had selected.
- **Fix.** It also sends each window to the holder of the write lease, before it answers. Under a fault on writes, every other gateway already asks the holder for the key, and now gets the windows with that answer.
  It applies those whose fault targets it too.
- **Cost.** A selected write on a forwarding gateway takes one more round trip to the holder, or 1 s if that has just failed.
- **Limits.** The windows end with the holder's process or its lease, and cover only writes with an idempotency key. The doubling of `Retry-After`, and the `status` of `lose_response`, stay with the first gateway.
  A retry through another gateway still ends a `save_late`, as any retry does.
- **Tests.** `test_failover_escapes_retry_window` and `test_failover_escapes_hold`, to and from the holder and between two other gateways.
