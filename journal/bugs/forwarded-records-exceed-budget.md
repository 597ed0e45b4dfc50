# A forwarding gateway took twice its memory bound

- **Found by:** a model tester.
- **Symptom:** 1,400 writes of 10,000 small records gave a peak of 2.1 GiB.
- **Cause:** The budget counted only the text, and the link's queue had a second copy of each record.
- **Fix:** The budget counts the parsed records, and the link encodes from them. The holder parses at most four large batches at once.
- **Cost:** Fewer small records can wait.
- **Tests:** `test_forwarded_small_records_count_with_their_memory`.
