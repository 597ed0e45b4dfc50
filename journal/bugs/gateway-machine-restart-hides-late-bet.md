# A restart of the gateway's machine hid a late bet and a redraw

**Found by:** the model tester `apps`.

**Symptom:** The machine restarted during a beacon stall. A late bet and a redraw 65 s later gave no finding and no unchecked
request.

**Cause:** The pending draws were only in the supervisor's memory. The fallback, which counts the next bet as unchecked,
expired after 60 s, as it did for skipped batches of other writers. An adopted gateway had no fallback, since its log starts
empty.

**Fix:** A gateway that starts in a running network without that state reads the draws of its log in the background. The
fallback lasts at least until that ends, never expires after a skip, and survives a crash. A second draw with other `data`
counts as unchecked, because the earlier waits are lost.

**Cost:** One pass over the log after such a start, which fetches the missing batches with draws. The first bet or draw
within 60 s of an adoption, or of a first start after the network is ready, now counts as unchecked too.

**Test:** `write_is_compared_with_the_draws_that_are_restored_from_the_log` and
`write_is_unchecked_at_any_time_after_a_skip_or_during_a_restoration` in `crates/findings/tests/rules`;
`test_gateway_machine_restart_hides_redraw` in `tests/regressions`.
