# One bit in `retention/` deleted records, or changed a draw or a beacon value

**Found by** a model tester.

**Symptom.** A changed digit in `index.json` made every node delete segments. A changed kept draw got another outcome. A changed checkpoint passed `snapshot`, and the copy served a false round.

**Cause.** The files had no checksum, nothing compared them with the logs, and a kept draw took precedence over the verified log.

**Fix.** Each file has a checksum and a second copy. A launch requires ascending heights, the file of each, and a block in some log that continues each. A kept draw answers only for a removed position.
The files of release 0.5.0 get only the checks of consistency, and their checksums at the first launch.

**Cost.** `index.json` has version 2. Each file takes twice its space.

**Tests.** `test_no_fault_moves_the_floor_or_changes_a_retained_record`; `test_floor_of_another_history_is_refused`, `test_altered_index_without_a_checksum_is_refused`, `every_inverted_bit_and_every_truncation_is_detected`.
