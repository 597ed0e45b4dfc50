# A gateway's crash during a delayed receipt hid a duplicate

- **Found by:** the model tester `tables`.
- **Symptom:** A retry's receipt waited for a paused machine, the gateway was killed, and the app saved its bet under a new key. There was no finding, and nothing was unchecked.
- **Cause:** A [prepared answer](delayed-receipt-hides-duplicate-write.md) resolved its write unless it was cancelled, and a killed gateway cancels nothing.
- **Fix:** A restart cancels the gateway's prepared answers, since its event log would have each delivered one.
- **Cost:** If the gateway has lost observations since the write, as with its machine, or does not restart, a prepared answer still counts as delivered.
- **Tests:** `crash_cancels_a_prepared_answer_unless_events_are_lost`.
