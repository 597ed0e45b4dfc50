# Each failed view stored the waiting batch again

- **Found by:** the model tester `limits`.
- **How it showed:** During a partition without a quorum, the logs held 121 copies of one record after 60 s.
- **Cause:** Each leader proposed the batch in a new block, and its side stored the shards again.
- **Fix:** A leader that has stored four uncertified blocks with batches at the next height starts with an empty block. The logs stay at 16 copies.
- **Cost:** One more round of votes in such a turn, for which the producer allows. Each failed view still appends an empty block and a voting state.
- **Tests:** `test_partition_grows_logs_without_commits`, `failed_views_store_a_bounded_number_of_copies_of_a_batch`.
