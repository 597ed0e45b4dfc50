# A restarted gateway forgot the pending draws

- **Found by:** the model tester `verdicts`.
- **Symptom:** A late bet and a redraw after a crash gave `passed`.
- **Cause:** The new process had an empty table of draws, and skipped the draws that it caught up on.
- **Fix:** The gateway [stores its observations](false-abandoned-write-after-gateway-crash.md), including draws, waits and refusals, and reads the draws that other writers saved while it was down. An outage is no pause of the app's wait.
- **Cost:** That of the event file.
- **Tests:** `test_gateway_crash_hides_late_bet_and_redraw` in `tests/regressions`; `pending_draw_and_its_abandoned_wait_outlive_a_crash`, `outage_is_no_pause_of_a_wait_or_of_retries`.
