# Waiting tasks that retry at another gateway get `retry_storm`

- **Found by:** the model tester `tables`.
- **Symptom:** 14 tasks with one idempotency key each wait for `Retry-After`, and get a receipt from another gateway, or from the same one after its restart. The finding stays.
- **Cause:** Only the process that reported a storm counts the [answers that withdraw it](false-retry-storm-of-waiting-tasks.md).
- **Fix:** A storm states the answers that its tasks would get, and the inspector counts them across gateways. Each inquiry names the open storms, and a gateway reports its answers to those requests as observations, which survive its crash.
  One of several gateways, or a restarted one, also keeps its last 65,536 other answers, since they can precede the inquiry. If the storm's connection gets no answer at all, the answers on any other count as its own.
- **Cost:** On such gateways, a hash and a lock per request, and 2.5 MiB. Those 65,536 answers are only in memory, so a crash before the storm's first inquiry loses them. A storm whose answers may be lost with a machine counts as unchecked.
  A loop without a key that gives up or changes its connection passes if other clients get as many answers when its retries are due, since tasks that fail over send the same requests.
- **Tests:** `test_false_retry_storm_after_failover` in `tests/regressions`; `answers_of_another_gateway_withdraw_a_storm`, `answers_before_and_after_a_crash_withdraw_a_storm_together` and `storm_is_unchecked_if_its_answers_may_be_lost`.
