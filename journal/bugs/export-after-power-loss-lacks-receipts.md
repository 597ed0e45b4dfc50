# A receipt left before any log had its commit proof

- **Found by:** the model tester `upgrades`.
- **Symptom:** After a power loss, `export` passed without a record that had a receipt.
- **Cause:** The leader sent the proof before it fsynced it, and the gateway fsynced it up to 1.25 s later.
- **Fix:** Once a validator has committed a batch, its messages to producers wait for an fsync. `history.json` records that this held for all receipts, and then an audit with all validators' logs needs only the stored proofs.
- **Rejected:** The [first fix](audit-passes-without-latest-receipts.md) only made such audits inconclusive, so 4 of 18 killed networks could not be exported. An fsync in the gateway would not cover embedded clients.
- **Cost:** One more fsync of the leader per commit with a batch, for which each receipt waits: the simulated median of 100 validators under bursts rose from 64 to 65.5 ms. With that delay, bursts at new leaders deposed honest ones for 7 of 12 seeds, so a turn's initial slack rose from `0.7 T` to `0.9 T`, which a hostile leader can use too. The worst stall in 20 seeds of the worst known burst attack is 2.5 s instead of 2.2 s. The new timing also exposed [an older bug](beacon-checks-depose-new-leader.md). `history.json` gains `has_durable_proofs`.
- **Tests:** `test_export_after_power_loss_lacks_receipts`, `test_export_after_sigkill_under_load_covers_every_receipt`, `test_power_loss_empties_json_files`, `holds_messages_to_producers_until_the_proof_of_a_batch_is_fsynced`, `votes_without_a_proof_are_no_receipt_only_if_proofs_were_fsynced_and_no_log_is_missing`.
