# A step of the wall clock gives a false `abandoned_write` (open)

- **Found by:** the model tester `fetches`.
- **Symptom:** A receipt was lost, the clock stepped back by 1 or 5 s before the next inspection, and the app sent `final=true`. After `down` 12 s later, `findings.json` had the finding instead of an unchecked request.
- **Cause:** The supervisor compares the attempt's start, from before the step, with the [bound of the exit](slow-inquiry-hides-abandoned-write-after-final-query.md), from after it. The attempt seems to follow the exit, so it discards the exit.
- **Open:** It was found after the code freeze, and no fix was attempted. The earlier comparison passed this case, but failed it with a paused gateway.
- **Test:** `test_clock_step_gives_abandoned_write`, which is expected to fail unless an inspection precedes the final query.
