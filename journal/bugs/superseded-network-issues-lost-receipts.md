# A network that another mount had taken over issued receipts

- **Found by:** a model, by reading the documents; a model tester showed it.
- **Symptom:** With the supervisor stopped and its nodes running, `up` through a second mount started. In 3 of 10 attempts 14 to 18 receipts were in no log, and in 3 the copied logs were from different moments, so that no launch resumed them.
- **Cause:** Only the supervisor read the lease. [The journal](../lock-domains.md#frozen-holders) had held that a check after each fsync could not close the gap.
- **Fix:** The lease expires only if the logs stand still too. A takeover renames the gateways' confirmation files before it copies the logs. A gateway's own rename then fails, and it exits before the receipt. If its rename came first, a quorum had fsynced the block before the copy.
  A check of the lease by each validator would have cost 67 reads per block, on every file system, since the first network need not know of the second mount.
- **Cost:** None beyond the rename. A killed directory of 0.4.0 on another device costs 10 s per command until it has resumed.
- **Earlier releases:** A launch also refuses a directory of 0.4.0 on another device whose [`liveness.bin`](running-copy-of-release-0-4-0-starts.md) has a thread id from this boot, which shows an idle or frozen network too.
  A snapshot of its file system has the same bytes, so the message names the file to delete. Releases up to 0.3.0 stored no device, so the first launch after their kill watches the logs for 10 s on any mount.
  Only the launch does that: in every command it would hide a running supervisor of those releases from `down`. The binaries of 0.1.0, 0.3.0 and 0.4.0 were each refused through bindfs while they ran, and resumed after a kill.
- **Open:** A network that changes no log for 10 s, of 0.3.0 or earlier, or of 0.4.0 under another kernel. Its files equal those of a killed one, which has to open. Its ports prove nothing: a container does not see them,
  and a running copy of a killed network has the same ones.
- **Tests:** `test_superseded_network_issues_lost_receipts`, `test_launch_is_refused_while_the_logs_grow`, `test_launch_beside_an_idle_network_of_an_earlier_release_is_refused` (an expected failure for 0.3.0), `test_ended_network_of_release_0_4_0_resumes_through_another_mount`, `closed_name_has_the_last_block_that_may_have_a_receipt`.
