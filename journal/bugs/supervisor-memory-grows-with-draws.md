# Without `retain`, the supervisor's memory grows with the draws

- **Found by** [measurement](../long-runs.md).
- **Symptom.** It took 30 to 70 bytes per draw, and about 500 for each of the test's draws.
- **Cause.** The checker kept every draw's id and scope. Most of the test's growth had another cause: its draws have `allow_late` and distinct keys, and each key kept a suspected `needless_allow_late` with its whole request.
- **Fix.** The ids and scopes are [in files](../draw-history.md). Beyond 8,192 keys, one finding stands for the further suspected `needless_allow_late`, and one for `unsafe_draw_retry`.
- **Cost.** 16 to 48 bytes of disk per draw. The counts of those two suspected findings stop at 8,193.
- **Test.** `test_supervisor_memory_grows_with_draws`. It had measured while the draws were in flight, so it could not pass. It now waits for their expiry, and allows the same growth per draw over twice as many.
