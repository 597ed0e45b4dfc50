# A beacon outage delayed receipts, through the observer's snapshots

- **Found by:** the model tester `requests`.
- **Symptom:** With 600,000 draws in an outage of 30 s, a bet waited 1.5 s for its receipt. In 0.3.0 it waited 0.25 s.
- **Cause:** The fix that made observations outlive a gateway's crash compacts its events into a snapshot, under a lock that every request takes. The snapshot had all pending draws.
- **Fix:** Each pending draw is written once, to a slot of 128 bytes in a file of its own, and no snapshot has any. The slots of ready draws are reused.
- **Cost:** One more descriptor for each gateway. The slots take up to 128 MiB with a million pending draws, which no process reports as its memory. The other tables, which have fixed limits, are still written under the lock.
- **Tests:** `snapshot_does_not_grow_with_the_pending_draws_and_their_slots_are_reused`.
