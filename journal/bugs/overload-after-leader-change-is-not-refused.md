# An overload after a change of leader gets no 429

- **Found by:** the regression test, which failed in 4 of 21 runs. It then got an easier workload, and its former one became an expected failure.
- **How it showed:** 64 clients kept 64 MB queued for 30 s, and none was refused.
- **Cause:** Each gap of 1 s between commits exempted the backlog as that of an outage. While the window reopens after a failed view, every gap is that long.
- **Fix:** No backlog is exempt. The [estimate of the capacity](../queue-limit.md) leaves out the samples with a reduced window, and keeps the others.
- **Cost:** None beyond that of the new limit.
- **Test:** `test_backlog_is_limited_by_the_commit_rate` with its former workload, and `failed_views_do_not_suspend_the_limit`.
