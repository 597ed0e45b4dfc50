# A copy that spans the losses of over `f` logs may be refused

- **Found by:** the fuzzer of the model tester `snapshots`.
- **Symptom:** "too few logs have the records of height 335, which may be confirmed". Of four validators, one was read after a wipe and one after a rollback.
- **Cause:** The lost logs and the one that has the block form a quorum.
- **Why it stays open:** The logs are the same if that quorum confirmed the block before the copy began, while the fourth validator and the gateway's log lagged. To start would then drop a confirmed record.
- **Tests:** `test_successive_losses_during_copy_are_refused`, which is expected to fail.
- **Closed:** [`--from DIR`](../snapshots.md) restores such a copy, and says that it is not proven complete. See `test_successive_losses_during_copy_are_restored`.
