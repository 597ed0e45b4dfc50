# A network that another mount had taken over issued receipts

- **Found by:** a model, by reading the documents; a model tester showed it.
- **Symptom:** With the supervisor stopped and its nodes running, `up` through a second mount started. In 3 of 10 attempts 14 to 18 receipts were in no log, and in 3 the copied logs were from different moments, so that no launch resumed them.
- **Cause:** Only the supervisor read the lease. [The journal](../lock-domains.md#frozen-holders) had held that a check after each fsync could not close the gap.
- **Fix:** The lease expires only if the logs stand still too. A takeover renames the gateways' confirmation files before it copies the logs. A gateway's own rename then fails, and it exits before the receipt. If its rename came first, a quorum had fsynced the block before the copy.
  A check of the lease by each validator would have cost 67 reads per block, on every file system, since the first network need not know of the second mount.
- **Cost:** None beyond the rename. A killed directory of 0.4.0 on another device costs 10 s per command until it has resumed. An idle network of 0.4.0, or one of an earlier release, stays invisible: it changes no file, and its ports need not be reachable from the second mount.
- **Tests:** `test_superseded_network_issues_lost_receipts`, `test_launch_is_refused_while_the_logs_grow`, `test_launch_beside_an_idle_network_of_an_earlier_release_is_refused` (an expected failure), `closed_name_has_the_last_block_that_may_have_a_receipt`.
