# A flipped bit in `evidence.bin` accused an honest node

- **Found by:** the model testers `outside` and `limits`.
- **Symptom:** `/v1/evidence` named an honest operator. With the bit in the version, `up` failed.
- **Cause:** The file has no checksum, and its proofs were not verified when it was read.
- **Fix:** Each proof's signatures are verified at the start. A version from 2 to 127 is a later release's and is refused, unless it differs from 1 in one bit and the rest decodes. Any other is damage.
- **Undone:** The first fix ignored every other version, so a later release's file could be overwritten.
- **Cost:** Up to two pairing checks per stored proof at each start.
- **Tests:** `test_damaged_evidence_accuses_honest_node`, `no_flipped_bit_accuses_another_validator`, `refuses_an_unknown_version_and_ignores_a_damaged_file`.
