# A validator kept a peer's data file

**Found by:** a model tester.

**Symptom:** After a peer's `.data` file had replaced its own, a validator had none of its shards of that segment, and never repaired them.

**Cause:** A slot's checksum covers the segment but not the owner, and the scrub checked only checksums.

**Fix:** The scrub verifies the Merkle paths of the segment's largest data and of four random heights. If one belongs to another node, all
foreign data of the segment counts as missing. An owner in the checksum would need a new format, and leave the existing files unchecked.
Checking every shard would hash and decode the whole log on every validator.

**Cost:** Five reads of a block and its data per scrubbed segment.

**Tests:** `test_data_file_of_another_node_is_repaired`.
