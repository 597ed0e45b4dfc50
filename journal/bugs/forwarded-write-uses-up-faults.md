# A refused forwarded draw used up faults, and a saved write got 503

- **Found by:** a model tester.
- **Symptom:** Through a gateway without the lease, a draw with 422 used up `lose_response` and `withhold_round`. Its next attempt was saved and got the fault's 503.
- **Cause:** The faults counted a write when it was handed to the router, before the holder had decided.
- **Fix:** They wait until the holder has queued it, and an attempt that saves a write never gets `status`. [The design](../one-decision-per-write.md).
- **Cost:** One more line in the holder's response while a fault on writes is in force.
- **Tests:** `test_refused_draw_does_not_use_up_faults`, and the probe of each gateway in the history check.
