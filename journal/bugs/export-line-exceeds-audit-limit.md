# The audit refused a line of its own export

- **Found by:** the model tester `limits`.
- **Symptom:** A block with large forced outcomes gave a line of 10.6 MB.
- **Cause:** The limit of 8 MiB was that of records and of the genesis, and ignored batch headers.
- **Fix:** In a network that allows forced draws, a line with a block may have 96 MiB more: 64 headers of 256 KiB, at 6 characters per byte.
- **Undone:** The first fix allowed 192 MiB for every line of every export.
- **Cost:** An audit buffers up to 104 MiB of such a line.
- **Tests:** `test_export_line_exceeds_audit_limit`.
