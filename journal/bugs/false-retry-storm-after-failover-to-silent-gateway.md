# Tasks that failed over got `retry_storm` while their gateway was silent

- **Found by:** the model that reviewed [the count of answers across gateways](false-retry-storm-after-failover.md).
- **Symptom:** 12 tasks with one key waited for `Retry-After` and got their receipts from gateway 1, which was then paused before the next inquiry. The list had `retry_storm`, so a run that ended then had exit code 4.
- **Cause:** A storm counted as unchecked only once a gateway had answered again and shown that it had lost observations. One that stayed silent, or whose machine stayed lost, counted as having given no answers.
- **Fix:** A storm is unchecked while a gateway that did not answer the last inspection has not reported up to the end of the storm's retries. Its next answer decides the storm.
- **Cost:** While a gateway's machine is lost, each later storm counts as unchecked, as each late bet does. Such a run does not pass.
- **Tests:** `test_false_retry_storm_after_failover_to_silent_gateway` in `tests/regressions`; `storm_is_unchecked_while_a_silent_gateway_may_have_its_answers`.
