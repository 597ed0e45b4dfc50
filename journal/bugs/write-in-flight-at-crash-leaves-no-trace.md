# A write in flight at a gateway crash left no trace

- **Found by:** reading; it was a documented limit.
- **Symptom:** An app could abandon or duplicate such a write and pass.
- **Cause:** A lost receipt was observed at the end of its attempt, which a killed process never reaches.
- **Fix:** The gateway [stores its observations](false-abandoned-write-after-gateway-crash.md), including the start and the end of each new write. Before it accepts writes, the next process searches its own batches up to its fence for the open ones, and reports each as a lost receipt.
- **Cost:** That search delays the first write after a restart.
- **Tests:** `write_in_flight_at_a_crash_is_judged_if_it_was_saved`, `test_write_in_flight_at_gateway_crash_is_judged`.
