# A gateway's crash during a delayed receipt hid a duplicate

- **Found by:** the model tester `tables`.
- **Symptom:** A retry's receipt waited for a paused machine, the gateway was killed, and the app saved its bet under a new key. There was no finding, and nothing was unchecked.
- **Cause:** A [prepared answer](delayed-receipt-hides-duplicate-write.md) resolved its write unless it was cancelled, and a killed gateway cancels nothing.
- **Fix:** A restart cancels the gateway's prepared answers, since its event log would have each delivered one.
- **Cost:** If the gateway has lost observations since the write, as with its machine, or does not restart, a prepared answer still counts as delivered.
- **With a lost machine** that hid the duplicate for the whole wait of 1 s. A retry now first probes the other machines, which takes the wait for a silent one, and only then prepares its answer. This costs an answered retry a second round trip
  (`test_waiting_receipt_of_lost_machine_counts_as_served`). No protocol removes the last round trip: the survivors have the same messages whether the machine is lost just before or just after it sends the receipt, and the second app is correct.
- **Tests:** `crash_cancels_a_prepared_answer_unless_events_are_lost`.

**Closed** by [the trace's checker](../trace-checker.md). Proven after a crash, and suspected with a lost machine. Tests: `retry_that_is_open_when_its_machine_is_lost_leaves_a_duplicate_suspected`.
