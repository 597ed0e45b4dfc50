# A retry was saved twice after the start of `idempotency.index` was overwritten

- **Found by:** the model tester `porters`. 0.3.0 has it too.
- **Symptom:** `dd conv=notrunc` wrote a shorter backup over a rebuilt index. Retries of 8 of 60 keys were saved again, also if the network was stopped meanwhile.
- **Cause:** Each entry was valid by itself, and the last checkpoint did not depend on the earlier entries.
- **Fix:** A checkpoint has a checksum of all of them. A mismatch is damage, so the log is indexed again from the checkpoint before it.
- **Rejected:** A random seed per file, which two continuations of one backup would share.
- **Cost:** Format version 4, so the first start rebuilds the index. Each entry is encoded twice more when it is written or scanned, which adds about 0.3 s of CPU time to a start with 2 million keys.
  The rebuild fails while another process keeps the disk full, and loses nothing.
- **Test:** `finds_every_key_in_a_file_that_starts_with_another_index`.
