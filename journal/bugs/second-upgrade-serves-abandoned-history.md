# A second upgrade replaced confirmed records with those of an abandoned history

**Found by** a model tester, before the archive was released.

**Symptom.** A network of 0.5.0 with `retain` was backed up, ran on, and was upgraded. The backup was then copied over the directory, ran on with 0.5.0, and was upgraded again.
45 positions answered 200 with other records, and 16 answered 503. The gateway's correct copy was deleted.

**Cause.** The backup has no `retention-archive/`, so the first upgrade's files stayed. A file's checksums covered only the network id and its first height, which both histories share, and the upgrade skipped each height that a file covered.
The same skip left a file in only one of two copies after a kill between their writes: in 3 of 15 kills.

**Fix.** Each body starts with its block's hash, and every reader passes the block. The upgrade writes every file again, in all copies, and then removes the files that it has not written.

**Cost.** 32 bytes per archived height, and a read of the block per read of the archive. A repeated upgrade writes the archive again. No release has written the former layout.

**Tests.** `test_upgrade_replaces_the_archive_of_another_history`; `test_gateway_ignores_the_archived_payloads_of_another_block`; `test_repeated_upgrade_completes_the_second_copy`.
