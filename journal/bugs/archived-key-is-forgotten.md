# The key of an archived record was saved again after its removal

- **Found by** a model tester, before the archive was released.
- **Symptom.** After an upgrade from 0.5.0, a retry got its receipt from the archive. Once `retain` had removed that record, the retry was saved again, although `HEIGHT.keys` had room.
- **Cause.** Only the audit before a removal added keys to that file, and release 0.5.0 had already audited these heights. It dropped their keys soon after their shards, and its snapshots have none.
- **Fix.** The upgrade and `--from` add the keys of the gateways' archived requests to the file.
- **The audit.** Release 0.5.0 may have saved a dropped key again, and has also dropped the expiry that excused that. With the key restored, the audit would fail for good, and stop the removal.
  So the file has the position below which keys were restored, and the audit does not check those.
- **Cost.** The upgrade decompresses the archive once, on one thread. That was not timed on a large one.
- **Tests.** `test_keys_of_records_without_shards_outlive_their_removal`, `test_lost_archive_saves_no_key_twice`, `only_restored_keys_that_were_absent_are_exempt_from_the_audit`.
