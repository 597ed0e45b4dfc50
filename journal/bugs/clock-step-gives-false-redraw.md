# A step of the wall clock gives a false `redraw`

- **Found by:** the model tester `cashiers`.
- **Symptom:** An app polled an overdue draw every 0.8 s, and saved an equal second draw. It got the finding if the clock stepped 10 s ahead between a poll and that draw.
- **Cause:** The app's pauses are measured on the wall clock. Since a step [is no suspension](clock-step-hides-redraw.md) of the gateway, nothing subtracts it from a pause.
- **Failed attempt:** The heartbeat recorded each difference of 0.75 s or more between the wall clock and the monotonic one, and a pause excluded the net forward step.
  The model tester `referees` showed that a step during an open wait then hid a real redraw with nothing unchecked, and that a pause between the two clock reads gave a false one
  without any step (16 of 160 pauses under libfaketime). Checking the clocks at the end of a wait fixed only the forward case of the former. The change was undone.
- **Rejected:** Shifting the time of the last request by the step. It would then follow a redraw that preceded the step, and acquit it.
- **Related:** After a step back just behind the second draw, later polls seem to precede that draw. A fix for both must order waits and draws on a clock without steps, also across gateways, which changes the inquiries.
- **Tests:** `step_of_the_wall_clock_is_no_pause_of_the_app` and `backward_step_of_the_wall_clock_hides_no_later_poll` are expected to fail.

**Closed** by [the trace's checker](../trace-checker.md). Gone. Tests: `step_of_the_wall_clock_is_no_pause_of_the_app`.
