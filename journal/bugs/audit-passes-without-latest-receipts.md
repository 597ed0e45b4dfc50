# An audit passed without the latest receipts

- **Found by:** models that read the code. 36 kills of real networks had not shown it; the model tester `upgrades` then did, with a power loss, with a lagging machine, and without the gateway's and the leader's logs.
- **Symptom:** On logs with the votes for a commit and without its proof, as a SIGKILL can leave them, the audit passed without the record.
- **Cause:** A gateway that did not answer counted as height 0, and the wait for a proof ended with a note.
- **Fix:** Without an answer, the stored votes bound the receipts. An audit that ends below that bound is inconclusive. A gateway fsyncs its log every 250 ms instead of every second, which makes that rarer.
- **Cost:** A network that was killed under load could have to be resumed before an export, as 4 of 18 had to, until [proofs became durable before receipts](export-after-power-loss-lacks-receipts.md).
- **Tests:** `a_killed_network_whose_last_commit_has_votes_but_no_stored_proof_is_inconclusive`, `test_export_from_lagging_machine_drops_records`, `test_export_ignores_known_confirmation`.
