# A reading from a copy of the network cleared `late`

**Found by:** the model tester `beacon`.

**Symptom:** With one operator's `readings.json` from a `--from` copy, a draw on a public value had its chosen outcome and
`late: false`.

**Cause:** A reading signed only the network id, a round and a height, and a copy has the same id and keys.

**Fix:** A reading signs the hash of the block at its height, and a writer uses it only once its own chain has that block.
Operators do not know the chain, so they let a reading replace only those of the same process. A reading of 0.3.0 counts only
for a batch that is not newer than it. Readings above a writer's height now stay in the operator's last reply, so replayed
ones no longer fill a set without a limit.

**Cost:** `readings.json` and `clocks.bin` have version 2, and the wire format of readings changed. Stored flags are
unchanged.

**Tests:** `test_reading_of_copy_clears_late_flag`,
`a_reading_from_another_chain_neither_covers_a_draw_nor_displaces_its_reading` and
`a_reading_without_an_anchor_covers_only_a_batch_from_before_the_upgrade`.
