# After a partition, a crashed leader stopped commits for minutes unless a writer had a batch

- **Found by:** the model tester `ledger`.
- **How it showed:** After a healed partition of 60 s and a receipt, the gateway and the leader crashed in the same epoch. The other 6 of 7 validators needed 107 s and over 150 s for 4 heights, against 7 s without the partition.
- **Cause:** The no-commit timeout added 1 s per failed view of the epoch, and a commit did not reset that. During a partition, the producer ends about one view per second. By reading, the stall is twice the timeout because a voter verifies a deferred commit only when the timeout expires, and then restarts it.
- **Fix:** Only the views in which the validator's own timeout expired count. An idle producer would still end one expired view after another across a partition, so after an epoch's first view it acts on validators' timeouts only while it has a batch.
- **Cost:** While no writer has a batch, each further failed leader of an epoch is replaced by the slow path. A validator whose timer was the last to run out does not lengthen it.
- **Tests:** `crashed_leader_is_replaced_promptly_without_a_producer_after_a_partition`, `crashed_leader_is_replaced_promptly_after_a_partition_that_an_idle_producer_spans`. `crashed_leader_is_replaced_promptly_without_a_producer` is their control.
