# Another client's polls withdrew a `retry_storm`

- **Found by:** the model tester `retries`.
- **Symptom:** The finding of a tight loop disappeared once a second client had read the same path 60 times.
- **Cause:** The [fix for waiting tasks](false-retry-storm-of-waiting-tasks.md) counted every answer for 30 s.
- **Fix:** Without an idempotency key, only requests that arrive when the waiting tasks are due count, and at least two must use the storm's connection. Enough answers on other connections alone make the storm unchecked.
- **Cost:** Over 50 tasks on one connection get the finding if they wait much longer than `Retry-After`, and are unchecked if all retry on other connections.
- **Tests:** `test_other_reader_withdraws_retry_storm` in `tests/regressions`; `polls_withdraw_no_storm`.
