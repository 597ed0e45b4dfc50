# Waiting tasks with one key exceeded a timeout of 5 s

- **Found by:** the model tester `retries`.
- **Symptom:** Under `app-suite`, 20 tasks started 0.6 s apart and obeyed `Retry-After`, which grew to 4 s. Five or six timed out.
- **Cause:** The [fix for slow loops](slow-retry-loop-is-no-retry-storm.md) refused until a pause, and each new task prevented that pause.
- **Fix:** Refusals beyond the window end after nine attempts, or with the first doubled `Retry-After`. The answers then decide: a loop has made at least two attempts in one period for its one answer, and a task one.
- **Cost:** A waiting task can still lose 3 s. Three or more such tasks get the finding if at least half of them give up, since a loop sends the same requests.
- **Tests:** `test_waiting_tasks_are_refused_for_longer` in `tests/regressions`; `tasks_that_keep_starting_wait_at_most_three_seconds`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected, unless exactly one of three or more tasks gets an answer. Tests: `waiting_tasks_are_never_proven_whether_they_succeed_or_give_up`, `loop_is_proven_unless_two_tasks_could_send_its_attempts`.
