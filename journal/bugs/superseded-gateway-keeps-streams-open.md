# A superseded gateway kept its streams open

**Found by** the model tester `access`.

**Symptom.** After `adopt-gateway`, a stream on the old gateway got keep-alive comments and no further record.

**Cause.** A stream checked readiness only at its start. Waits for a draw or a drand round did the same, and then
answered from the stale log.

**Fix.** A change of readiness cancels the waits of streams and draws. A drand read checks readiness again after its
wait.

**Cost.** None known.

**Tests.** `test_superseded_gateway_keeps_streams_open` in `tests/regressions`;
`supersession_ends_streams_and_waits_for_draws`.
