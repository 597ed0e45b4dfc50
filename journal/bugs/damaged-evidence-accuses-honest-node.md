# A flipped bit in `evidence.bin` accused an honest node

- **Found by:** the model testers `outside` and `limits`.
- **Symptom:** `/v1/evidence` named an honest operator. With the bit in the version, `up` failed.
- **Cause:** The file has no checksum, and its proofs were not verified when it was read.
- **Fix:** Each proof's signatures are verified at the start, and a file of another version is ignored.
- **Cost:** Up to two pairing checks per stored proof at each start.
- **Tests:** `test_damaged_evidence_accuses_honest_node`, `no_flipped_bit_accuses_another_validator`.
