# The height table had no checksum

- **Found by:** a model that read the code.
- **Symptom:** A zeroed entry of the unnamed file read as a block without batches, so its shards were neither served nor repaired. It was shown in a unit test only.
- **Cause:** Pages were read back unchecked.
- **Fix:** The checksum of each page stays in memory. A mismatch is an error, and restarts the node, which builds the table again.
- **Cost:** 4 bytes of memory per 64 heights.
- **Tests:** `a_zeroed_page_is_an_error_and_not_a_block_without_batches`.
