# An export with a forged checkpoint passed its audit

**Found by:** a model tester.

**Symptom:** With a hand-made checkpoint, which took no key, `audit FILE` passed invented outcomes. Some altered checkpoints made it panic.

**Cause:** The audit took the checkpoint as verified state.

**Fix:** The exporter [signs the checkpoint, and the audit checks its contents](../export-checkpoints.md).

**Cost:** Format version 101. An export of 0.5.0 with a checkpoint is inconclusive.

**Tests:** `crates/audit/tests/audits/export_checkpoints.rs`, `test_unsigned_checkpoint_is_read_whole_but_inconclusive`.
