# A write whose retries got 503 was listed as `abandoned_write`

- **Found by:** the model tester `volumes`.
- **Symptom:** An app retried a lost write each second, and got 503 from a restarted gateway without a quorum. `wildgate findings` listed the write until its receipt arrived.
- **Cause:** Only an admitted retry counted as an attempt.
- **Fix:** The gateway reports each write with an idempotency key that gets 503 without a fault, and the inspector counts it if that key's receipt is lost.
  `RetryLost` does not fit, since the refusals before a write's saving attempt would count as its retries.
- **Cost:** One stored observation per such refusal.
- **Test:** `test_refused_retry_is_abandoned_write`.
