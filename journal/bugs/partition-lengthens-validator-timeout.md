# After a partition, a crashed leader stops commits for minutes unless a writer has a batch

- **Found by:** the model tester `ledger`.
- **How it showed:** After a healed partition of 60 s and a receipt, the gateway and the leader crashed in the same epoch. The other 6 of 7 validators needed 107 s and over 150 s for 4 heights, against 7 s without the partition.
- **Cause:** The no-commit timeout adds 1 s per failed view of the epoch, and a commit does not reset that. During a partition, the producer ends about one view per second. By reading, the stall is twice the timeout because a voter verifies a deferred commit only when the timeout expires, and then restarts it.
- **Fix:** None; the bug is open, and no fix was tried. Counting the views since the last commit would also need an earlier check of deferred commits. On a slow network without a writer, the timeout would then have to grow again for each commit instead of each epoch.
- **Tests:** `crashed_leader_is_replaced_promptly_without_a_producer_after_a_partition` is expected to fail. `crashed_leader_is_replaced_promptly_without_a_producer` is its control.
