# Tasks that each waited for `Retry-After` got `retry_storm`

- **Found by:** a model's comparison of the documented limits with the promise that a correct app gets no finding.
- **Symptom:** Four tasks with one idempotency key got the finding, and so did 60 that sent one read on a pooled connection.
- **Cause:** The rule saw only the refusals, which equal those of a loop.
- **Fix:** What follows differs: each task gets an answer, and a loop ends with its first. A storm is withdrawn once its request has succeeded, after the `Retry-After`, as often as it was refused within one. Up to eight tasks with one key [no longer count as a loop](slow-retry-loop-is-no-retry-storm.md) at all.
- **Cost:** A loop that also repeats a successful read without a pause can have its finding withdrawn.
- **No rule can keep that finding:** A loop with 60 refusals at intervals of 1 ms, one answer, and 196 more at 40 Hz sends exactly the requests of 197 tasks that share a token bucket with a burst of 60, and that each wait for `Retry-After`.
  Each refused task can take any request after its wait, and a new task takes every other one. With more tasks, that holds for any longer `Retry-After` too. The correct app must pass, so both do.
  Refusing for longer, which [exposes a slow loop](slow-retry-loop-is-no-retry-storm.md), does not help: the token bucket gives each further refusal to a new task, and the answers afterwards to the refused ones.
- **Tests:** `test_false_retry_storm_of_tasks_with_one_key` and `test_false_retry_storm_of_pooled_readers` in `tests/regressions`; `crates/findings/tests/rules/storms.rs`. `rate_limited_tasks_with_the_requests_of_a_loop_are_no_storm` constructs those tasks.
  `loop_that_repeats_a_successful_read_keeps_its_storm_unless_tasks_explain_each_refusal` shows that one answer fewer keeps the finding.
