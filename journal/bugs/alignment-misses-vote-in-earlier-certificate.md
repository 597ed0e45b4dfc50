# A running copy with a vote in an earlier certificate did not start

- **Found by:** the model tester `snapshots`.
- **Symptom:** "2 validators have lost their voting state", if one was wiped and another voted after its log was read, but not in the last certificates.
- **Cause:** The alignment looked for missing votes only in each log's highest certificate. A validator also finds them in the chain.
- **Fix:** Every running copy is completed. In other directories, the search covers the chain above the shortest log.
- **Cost:** A start reads the blocks by which the logs differ.
- **Tests:** `test_alignment_misses_vote_in_earlier_certificate`.
