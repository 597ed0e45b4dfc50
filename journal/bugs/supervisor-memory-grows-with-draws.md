# Open: without `retain`, the supervisor's memory grows with the draws

- **Found by** [measurement](../long-runs.md).
- **Symptom.** It takes 30 to 70 bytes per draw, and more for unresolved writes and findings: about 600 bytes for each of the test's draws, which have distinct keys and are never read. All memory grew by a quarter in an hour of `chaos`.
- **Cause.** The checker keeps every draw's id and scope.
- **Direction.** Keep them on disk. The bounded tables of `retain` [forget draws](checker-forgets-old-draws.md) instead. No fix has been attempted.
- **Test.** `test_supervisor_memory_grows_with_draws` is expected to fail.
