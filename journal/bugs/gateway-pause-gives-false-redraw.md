# A paused gateway gave a false `redraw`

- **Found by:** the model tester `dealers`. 0.3.0 has it too.
- **How it showed:** An app polled two equal draws every 0.5 s, and its gateway was stopped for 3 s after the second was saved.
- **Cause:** The time in which the gateway handled no request counted as a pause of the app.
- **Fix:** The gateway detects its suspension by a heartbeat, and adds that time to the pause that each wait allows. Dating a read by its arrival would not suffice: the app may be blocked in a request for the other draw.
- **Cost:** Four timer events a second on each gateway. A suspension under 0.75 s still counts as a pause.
- **Test:** `suspension_of_the_gateway_is_no_pause_of_the_app`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected. Tests: `pause_of_a_gateway_or_a_retry_after_is_no_pause_of_the_app`.
