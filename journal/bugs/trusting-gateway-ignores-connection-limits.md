# A trusting gateway ignored the limits on responses and connections

**Found by** the model tester `access`.

**Symptom.** 2,000 unread pages took 1 GB, and 800 streams used up 1,024 descriptors.

**Cause.** The buffers and the second connection of a forwarded read were not counted.

**Fix.** Forwarded responses count against a budget of 192 MiB. The gateway has half the connection limit, and keeps at
most 32 idle connections to the validator.

**Cost.** A trusting gateway serves half as many clients.

**Tests.** `test_trusting_gateway_ignores_connection_limits` in `tests/regressions` and
`test_trusting_gateway_ignores_response_limit`; `forwarded_responses_count_until_their_last_chunk_is_dropped`.
