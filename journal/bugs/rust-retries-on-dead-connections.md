# Rust retried on each dead pooled connection

- **Found by:** a model's reading of the code.
- **Symptom:** After a NAT had lost its state, each idle connection cost a timeout, and the timeouts double.
- **Cause:** A timeout closed only its own connection.
- **Fix:** It replaces the pool, as in TypeScript and C#. A paused gateway still costs the first timeout of 10 s: until then it looks like a slow commit, and hedging each write would double the load of an overloaded network.
- **Cost:** New connections after a timeout.
- **Tests:** `a_timeout_discards_the_idle_connections`.

The paused gateway stays open, with the expected failure `test_client_leaves_a_paused_gateway_within_a_short_timeout`. Two further designs were weighed, and neither was built:

- **Divide the call's timeout among the gateways.** It would pass that test, but leave the 10 s of the default. A slow upload or a wait for a draw that fits the whole timeout would fail in each part,
  and each resend of a draw has `allow_late`.
- **Probe `/readyz` while an attempt waits,** and leave if only another gateway answers. That tells a pause from a slow commit, and is the fix to try. It needs concurrent attempts in four SDKs,
  and Python's blocks in urllib3, which has no call that cancels a request.
