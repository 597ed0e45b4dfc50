# A timely bet got `bet_after_draw` if its retry was read first and refused

- **Found by:** the model tester `wagers`. The fix of [refusal-outlasts-draw](refusal-outlasts-draw.md) caused it; no release had it.
- **Symptom:** Bets and their retries waited on a paused gateway while another saved their draws. With `refuse_write`, 4 to 12 of 30 were reported.
- **Cause:** A write took the arrival of its refused attempt, although the attempt that was read next had arrived earlier.
- **Fix:** `record_queue_delay` takes the earliest arrival of the refused attempts, the current one and those that have waited in a connection.
- **Cost:** One more measurement of the socket's delay per retry.
- **Test:** `test_refused_retry_overtakes_pipelined_bet`, in which a pipelined read fixes the order.
