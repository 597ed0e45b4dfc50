# The audit reported a read error as a lost batch

- **Found by:** a model, by reading the code.
- **Symptom:** One `EIO` in a log whose shard was needed gave exit code 1.
- **Cause:** The reader returned `None` for missing, damaged and unreadable data alike.
- **Fix:** `LogReader::read_block_data` returns the error, and the audit exits with 2 if the other logs do not suffice.
- **Cost:** None.
- **Tests:** `test_audit_reports_read_error_as_loss`.
