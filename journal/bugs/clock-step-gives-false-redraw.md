# A step of the wall clock gives a false `redraw` (open for a step back)

- **Found by:** the model tester `cashiers`.
- **Symptom:** An app polled an overdue draw every 0.8 s, and saved an equal second draw. It got the finding if the clock stepped 10 s ahead between a poll and that draw.
- **Cause:** The app's pauses are measured on the wall clock. Since a step [is no suspension](clock-step-hides-redraw.md) of the gateway, nothing subtracts it from a pause.
- **Fix:** The heartbeat records each difference of 0.75 s or more between the wall clock and the monotonic one. The net forward step since a draw's last request is no part of the pause, so a step that returns changes nothing.
- **Rejected:** Shifting the time of the last request by the step. It would then follow a redraw that preceded the step, and acquit it.
- **Cost:** After a step, a gateway keeps one more number per requested draw. A step under 0.75 s still counts toward the pause.
- **Open:** After a step back just behind the second draw, later polls seem to precede that draw until the clock has caught up. A fix must order both on a clock without steps, also across gateways, which changes the inquiries.
- **Tests:** `step_of_the_wall_clock_is_no_pause_of_the_app`, `forward_step_of_the_wall_clock_does_not_change_the_allowed_pause`, and `backward_step_of_the_wall_clock_hides_no_later_poll`, which is expected to fail.
