# A Nomad launch waited for a task that had been stopped

- **Found by** reading the launcher against the states of an allocation.
- **Symptom.** After `nomad job stop`, or SIGTERM to a task, the launch waited for its whole `--join-timeout`, and then did not name the cause.
- **Cause.** It looked only for the `ClientStatus` `failed`. `join` exits with 0 after a signal, so its allocation is `complete`, and a batch job does not repeat it.
- **Fix.** Each state has a rule. `failed`, `complete` with the `DesiredStatus` `run`, and a stopped or purged job fail the launch at once. `pending`, `unknown`, `lost`, and a task that Nomad has stopped or evicted may still be followed by a join, so the launch waits, and its timeout names the first such task with Nomad's description.
- **Cost.** None.
- **Test.** `test_launch_fails_at_once_if_its_job_or_a_task_is_stopped`. No test has a drain, an eviction or a lost client.
