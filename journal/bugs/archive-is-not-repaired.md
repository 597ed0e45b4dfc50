# Nothing repaired the archive

**Found by** a model tester. **Open** with one gateway.

**Symptom.** Damage to one copy of `retention-archive/` stayed, so later damage to the other one lost the record.

**Cause.** The archive belongs to no node, and so to no node's scrub.

**Fix.** Whenever it compares the copies of `retention/`, the supervisor merges the intact bodies of one archive file, and rewrites each copy that lacks one. It writes nothing after a read error.

**What stays.** A network with one gateway has one copy, as it had in 0.5.0. A second one would exceed `retain`, and so remove about half of these records at the first launch.
Parity over each file would repair small damage for a few percent, but no lost file. It was not built.

**Cost.** Two files of about 8 MiB are read at most every 2 s, until the size has removed the archive.

**Tests.** `test_copies_of_the_archive_repair_each_other`; the expected failure `test_damaged_archive_of_one_gateway_loses_no_record`.
