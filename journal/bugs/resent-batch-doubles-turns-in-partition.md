# Resent batches doubled each turn of a partition

- **Found by:** the model tester `timers`.
- **How it showed:** With a write of 2 MB on an uplink of 8 Mbit/s, the turns of a partition took 4, 8, 16, 35, 66 and 141 s. If only the leader stayed cut off, the first receipt took as long as the outage. No release has this bug.
- **Cause:** Each repeated copy of the batch counted as a transfer, so each turn ended during one and doubled the transfer timeout.
- **Fix:** Only a turn's first copy counts, and the extension after it is at most 5 s. After an interrupted transfer, only a turn's fastest probe justifies large steps of the backoff. The first receipt now takes about 5 s.
- **Failed attempts:** With the first rule alone, turns still grew from 2 to 12 s, because the probes behind the copies looked like a slow network.
- **Cost:** A batch that is lost with a connection gets no extra time for its second upload in that turn.
- **Tests:** `resent_batch_does_not_lengthen_the_turns_of_a_partition`, `turn_after_a_completed_upload_does_not_grow_with_the_upload_time`, `probes_that_an_upload_delays_do_not_raise_the_backoff_of_a_partition`.
