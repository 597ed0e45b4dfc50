# A forwarded attempt was saved, and got 422

- **Found by:** a review of the code.
- **Symptom:** With `retain`, the holder crashed after it had sent a forwarded write to the validators, and the forwarding gateway was paused until that record was removed.
  The attempt then got 422 `retry_window_expired`, in 4 of 4 runs on real processes. That status says that this attempt is not saved.
- **Cause:** The forwarding gateway sends a write again if the holder does not answer. It replaced only a 429 or 503 of that repeat by 504, and passed on a 422, which was true only for the repeat.
- **Fix:** Once an attempt may be saved, or a leader may have seen its draws, every refusal becomes 504.
- **Cost:** A conflicting write whose holder fails gets 504 first, and its `idempotency_key_reused` at the retry. That refusal could stay final unless the key is forgotten in between, but would need a second rule.
- **Wrong guess:** The first script got 200, because the holder's index file keeps the keys of removed records until it is deleted. The test wipes the holder.
- **Test:** `test_forwarded_attempt_that_was_saved_and_removed_is_not_refused`.
