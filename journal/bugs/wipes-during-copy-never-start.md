# A copy made during successive wipes never starts

- **Found by:** the model tester `copies`.
- **Symptom:** Two validators of four were each copied while wiped. `up` fails with "2 validators have no data".
- **Cause:** The check of the stored validators precedes the alignment, which completes only intact logs.
- **Fix:** In a copy that is [recognized as that of a running network](copy-of-killed-network-drops-records.md), `up` gives the chain and a voting state to the lost validators. It requires `f + 1` complete logs, which include a voter of every confirmed block, and the shards of every height.
- **Cost:** Such a start reads the shards of the whole chain.
- **Rejected:** Doing so in any directory. A stopped network that has lost over `f` logs should get them back from its operator.
- **Tests:** `test_wipes_during_copy_never_start`, `test_kill_during_replacement_of_wiped_logs_loses_nothing`.
