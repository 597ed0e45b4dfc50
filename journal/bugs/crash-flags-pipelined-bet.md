# The retry of a pipelined bet got `bet_after_draw` after a crash

- **Found by:** the model tester `arcades`, in the fix for [such retries](retry-of-pipelined-bet-is-late.md).
- **Symptom:** A timely bet waited behind a held write. Its retry was reported if `gateway_crash` ended the connection, or if the bet had `Connection: close`.
- **Cause:** A waiting write was recorded only when the gateway ended its connection, and only if the plain decoder accepted it and every request before it.
- **Fix:** The gateway stores the idempotency key and the arrival of a waiting write at once, and a bet with that key has that arrival on any gateway. This is no deferral, so it explains no equal bet.
  It also covers a retry that overtakes the bet. The decoder of waiting requests needs only their framing, and skips reads. At first it stopped at a chunked request, whose chunks it now decodes.
- **Cost:** The headers of a pipelined write are parsed twice, and one with a key adds a stored event.
- **Open:** The retry is still reported in these cases. No fix was tried.
  - The bet ends beyond the 32 KiB that a connection buffers. A larger buffer would only move that limit.
  - After a crash, or while the connection is open: the bet has no key, or hyper has read it together with the open request, since its buffer is private until the exchange ends.
- **Tests:** `test_false_bet_after_draw_on_pipelined_bet_after_crash`, `test_retry_overtakes_pipelined_bet`, and `test_false_bet_after_draw_on_other_forms_of_pipelined_bet`, whose large case is expected to fail; `chunked_body_is_decoded_only_if_it_is_complete_and_valid`.

**Closed** by [the trace's checker](../trace-checker.md). Gone if the waiting bet was read and has a key, else suspected. Tests: `retry_of_a_pipelined_bet_is_not_proven_late_after_a_crash`, `test_false_bet_after_draw_on_other_forms_of_pipelined_bet`.
