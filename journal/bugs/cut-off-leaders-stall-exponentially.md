# Each partitioned leader took twice as long as the one before

- **Found by:** the model tester `timers`.
- **How it showed:** With 6 consecutive leaders of 19 partitioned and an upload of 6 s, the turns took 10, 23, 46 and 93 s. There was no receipt in 180 s, although a quorum was connected throughout.
- **Cause:** That of [the resent batches in a partition](resent-batch-doubles-turns-in-partition.md): repeated copies counted as an interrupted transfer.
- **Fix:** The same. Each such leader now costs about 13 s, and the receipt took 83 to 88 s.
- **Cost:** The stall is still linear in the number of such leaders, since each gets the whole upload.
- **Tests:** `partitioned_leaders_cost_one_upload_each_even_with_a_long_transfer_timeout`.

Six crashed leaders were reported to cost 23 s after this fix and 9.5 s before it. That did not repeat with 19 validators, an uplink of 8 Mbit/s and a write of 2 MB.
Each crashed leader cost 0.1 to 0.7 s. The totals vary by whether an epoch ends during the upload.

| The leaders crash | Before the fix | After it |
|---|---|---|
| Before the gateway's first large write | 14.5 s | 15.3, 16.1 s |
| During that write | 15.3 s | 16.7, 16.9 s |
| Before its second | 14.2, 19.4, 22.1 s | 10.1 to 10.8 s |
