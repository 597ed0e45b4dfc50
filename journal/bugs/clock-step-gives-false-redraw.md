# A step of the wall clock gives a false `redraw` (open)

- **Found by:** the model tester `cashiers`.
- **Symptom:** An app polled an overdue draw every 0.8 s, and saved an equal second draw. It got the finding if the clock stepped 10 s ahead between a poll and that draw.
- **Cause:** The app's pauses are measured on the wall clock. Since a step [is no suspension](clock-step-hides-redraw.md) of the gateway, nothing subtracts it from a pause.
- **Open:** It was found after the code freeze, and no fix was attempted.
- **Test:** `step_of_the_wall_clock_is_no_pause_of_the_app`, which is expected to fail.
