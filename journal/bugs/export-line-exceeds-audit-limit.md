# The audit refused a line of its own export

- **Found by:** the model tester `limits`.
- **Symptom:** A block with large forced outcomes gave a line of 10.6 MB.
- **Cause:** The limit of 8 MiB was that of records and of the genesis, and ignored batch headers.
- **Fix:** It follows from the limits of a block, and is 192 MiB.
- **Cost:** An audit buffers that much of a file without line ends.
- **Tests:** `test_export_line_exceeds_audit_limit`.
