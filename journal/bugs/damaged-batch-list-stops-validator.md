# One damaged bit stopped a validator at every start

**Found by:** a model tester.

**Symptom:** With a flipped bit in slot 0 of a `.blocks` file, the validator exited with "cannot store repaired shards", so every `up`
failed. A changed digit in `owner.json` also failed the launch.

**Cause:** The repair took a segment that it could not examine for a failed write, before the maintenance had fetched its blocks again.
`owner.json` had no checksum, so a damaged one named another log.

**Fix:** `Segment::append_data` writes nothing while the files cannot be read, and the data stays missing. `owner.json` has a checksum, and
is written again if that fails.

**Cost:** The repair may fetch the shards of that segment twice.

**Tests:** `test_validator_restores_a_damaged_batch_list`, `test_damaged_owner_file_is_written_again`, and the seeded
`test_each_kind_of_file_of_a_node_can_be_damaged`.
