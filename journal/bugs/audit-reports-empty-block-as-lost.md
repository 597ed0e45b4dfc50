# The audit reported an empty block as lost records

- **Found by:** the model tester `limits`.
- **Symptom:** Without the gateway's and the last leader's directories, the audit of a correct network failed `durable`.
- **Cause:** For a confirmed block without a stored proof it counted the logs with its shards, and an empty block has none.
- **Fix:** It counts the logs that hold such a block.
- **Cost:** None.
- **Tests:** `test_audit_reports_empty_block_as_lost`.
