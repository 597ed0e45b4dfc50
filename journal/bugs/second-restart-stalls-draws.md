# Two restarts of a machine stopped all draws beside a lost operator

- **Found by:** a model tester.
- **How it showed:** After a power loss, the machine of operator 2 stayed down, and that of operator 0 restarted again before it had a majority. New draws stayed pending although two operators ran. Release 0.5.0 resolved them.
- **Cause:** Each launch replaced the previous [tenure](../trust-in-signed-rounds.md), although no operator had run in it. Operator 0 took its file for stale, and waited for both others.
- **Fix:** A launch's id counts only once the machine is admitted, which precedes the operator's start. Counting it only after the operator's first write would also cover a kill between the two, but the file of the earlier tenure would then be accepted after that write.
- **Cost:** One field in `history.json`, and at most one more write of it per launch.
- **Test:** `test_two_operators_resolve_draws_after_a_launch_without_a_majority`.
