# A partition beside a slow voter stopped commits for minutes

- **Found by:** the model tester `history`.
- **How it showed:** With one of 4 validators partitioned and another 3 s late, the first receipt took 476 s. With 5 s there was none in 1,000 s.
- **Cause:** Partitioned validators answer probes, so a quorum of replies was fast and the backoff grew by 10 ms per failed turn.
- **Fix:** Replies state whether their sender has a proposal. Turns that may be waiting for votes have a second backoff, which grows by half up to 1.5 times the slowest reply. The receipts now take 27 and 39 s. Simulated stalls are 7 to 10 times the delay, from 2 to 30 s, also with false replies. For slow links between validators, which no probe crosses, replies also state how late proposals arrive; that stall is 12 to 13 times the delay.
- **Failed attempts:** With a delay of 30 s the stall was first 23 times the delay. A leader waited for its grace period before an empty first block, that period follows the reported backoff, and so its turn counted as one without a proposal. Withheld batches now count as input.
- **Cost:** Two fields in `ProbeReply`. After a partition of at most `f` validators, a hostile leader that proposes can use a backoff that its colluders' late replies allowed. Up to `f` needed voters that are slow only toward other validators needed [a further fix](slow-link-to-needed-voter-stalls-quadratically.md).
- **Tests:** `test_partition_with_delay_stalls_commits`, `stall_beside_a_partition_is_linear_in_the_delay_of_a_needed_voter`, `commits_resume_under_a_delay_that_no_probe_measures`, `stall_is_linear_in_a_delay_between_two_halves_of_the_validators`.
