# A write whose retries got 503 was listed as `abandoned_write`

- **Found by:** the model tester `volumes`.
- **Symptom:** An app retried a lost write each second, and got 503 from a restarted gateway without a quorum. `wildgate findings` listed the write until its receipt arrived.
- **Cause:** Only an admitted retry counted as an attempt.
- **Fix:** The gateway reports each write with an idempotency key that gets 503 without a fault, and the inspector counts it if that key's receipt is lost.
  `RetryLost` does not fit, since the refusals before a write's saving attempt would count as its retries.
- **Cost:** One stored observation per such refusal.
- **Test:** `test_refused_retry_is_abandoned_write`.
- **Effect on outages:** The model tester `dealers` found that an app which retries through an outage of 15 s, gives up at the first 503 and exits 20 s later is now inconclusive, and no longer gets `abandoned_write`.
  This stays: the gateway sees no attempt during its outage, so a correct app whose backoff has grown to 15 s shows it the same requests.
