# After a short rollback, an audit passed without the last receipt

- **Found by:** the model that made the audit [detect rolled-back logs](export-beside-rolled-back-log-lacks-receipts.md), by reading it.
- **Symptom:** After a SIGKILL and the loss of the frames after each log's last vote, the audit passed with 4 of 5 confirmed records.
- **Cause:** Only the leader had stored the commit proof. Without it, the logs equal those of a network that was killed just before the commit.
- **Fix:** A gateway writes the height to `receipt.bin` before it issues the receipts. An audit that cannot prove that height exits with 2.
- **Rejected:** Exiting with 2 whenever a quorum has voted for a commit would refuse undamaged directories after a SIGKILL. Appending to the gateway's log first would make
  receipts wait for its fsyncs.
- **Cost:** One write of 16 bytes to the page cache per commit with records.
- **Limit:** The file is not fsynced, and an embedded client has none. The audit of such a rollback after a power loss, or without the gateway's directory, can still pass.
- **Tests:** `test_audit_after_short_rollback_lacks_last_receipt`.
- **Closed:** Version 2 of the file has the boot id, which a gateway writes once its own first batch is committed; an earlier write would vouch for receipts that it has not caught up with. If a gateway's file is absent, damaged, from another boot or on another machine, or an embedded client has unproven records, the audit requires each commit that a quorum may have voted for. The cost is exit code 2, until the next launch, after a power loss during a commit. An fsync before each receipt would avoid that, and add one to every write's latency.
