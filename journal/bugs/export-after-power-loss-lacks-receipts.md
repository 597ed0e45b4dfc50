# A receipt left before any log had its commit proof

- **Found by:** the model tester `upgrades`.
- **Symptom:** After a power loss, `export` passed without a record that had a receipt.
- **Cause:** The leader sent the proof before it fsynced it, and the gateway fsynced it up to 1.25 s later.
- **Fix:** Once a validator has committed a batch, its messages to producers wait for an fsync. `history.json` records that this held for all receipts, and then an audit with all validators' logs needs only the stored proofs.
- **Rejected:** The [first fix](audit-passes-without-latest-receipts.md) only made such audits inconclusive, so 4 of 18 killed networks could not be exported. An fsync in the gateway would not cover embedded clients.
- **Cost:** One more fsync of the leader per commit with a batch, for which each receipt waits. `history.json` gains `has_durable_proofs`.
- **Tests:** `test_export_after_power_loss_lacks_receipts`, `test_export_after_sigkill_under_load_covers_every_receipt`, `test_power_loss_empties_json_files`, `holds_messages_to_producers_until_the_proof_of_a_batch_is_fsynced`, `votes_without_a_proof_are_no_receipt_only_if_proofs_were_fsynced_and_no_log_is_missing`.
