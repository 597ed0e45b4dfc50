# Nothing repaired the archive

**Found by** a model tester. **Open** with one gateway on a disk that has less than twice `retain` free.

**Symptom.** Damage to one copy of `retention-archive/` stayed, so later damage to the other one lost the record.

**Cause.** The archive belongs to no node, and so to no node's scrub.

**Fix.** Whenever it compares the copies of `retention/`, the supervisor merges the intact bodies of one archive file, and rewrites each copy that lacks one. It writes nothing after a read error.

**One gateway.** Such a network first kept one copy, as it had in 0.5.0, because a second one would exceed `retain` and so remove about half of these records at the first launch.
That holds only if the second copy counts toward the size. It now exists, and does not count.

**What stays.** A full disk stops the validators, so that copy is started only once twice `retain` is free. Until then a damaged record is lost.
Parity over each file would repair small damage for a few percent, but no lost file. It was not built.

**Cost.** Two files of about 8 MiB are read at most every 2 s, until the size has removed the archive. Until then a directory with one gateway exceeds `retain` by the size of one copy, which is less than `retain`, and its status names that cause.

**Tests.** `test_copies_of_the_archive_repair_each_other`, `test_damaged_archive_of_one_gateway_loses_no_record`, `test_second_copy_of_one_gateway_does_not_move_the_floor`,
`test_second_copy_of_one_gateway_waits_for_free_space`; the expected failure `test_damaged_archive_on_a_small_disk_loses_no_record`.
