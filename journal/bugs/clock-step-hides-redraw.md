# A step of the wall clock hid a `redraw`

- **Found by:** the model tester `croupiers`. No release has it.
- **Symptom:** The clock was 1 h ahead for 0.6 s between two draws. The live list lacked the finding, and after one more read of the first draw so did the final list.
- **Cause:** The [gateway's heartbeat](gateway-pause-gives-false-redraw.md) took the step for a suspension, and allowed each wait a pause of 1 h.
- **Fix:** The monotonic clock bounds the length of a suspension.
- **Cost:** One more clock read per request for a draw. A lasting step again [counts as a pause of the app](clock-step-gives-false-redraw.md).
- **Test:** `step_of_the_wall_clock_is_no_suspension`.
