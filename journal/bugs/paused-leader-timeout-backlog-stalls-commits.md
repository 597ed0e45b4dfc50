# A resumed leader read old timeouts for a ninth of its pause

- **Found by:** the model testers `stalls` and `history`.
- **How it showed:** After a leader's pause of 150 s without a quorum, commits stayed stopped for 16 s.
- **Cause:** Each validator had sent it a timeout every second, and it read 8 a second.
- **Fix:** That of [the status requests](status-request-backlog-stalls-commits.md). The first receipt now takes 0.4 s.
- **Cost:** None beyond that fix.
- **Tests:** `test_paused_leader_timeout_backlog_stalls_commits`.
