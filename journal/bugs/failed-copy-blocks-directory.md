# An interrupted `--from` left a directory that no `up` accepted

**Found by:** the model tester `operator`.

**Symptom:** After a full disk during the copy, `up` refused to replace `validators/`.

**Cause:** Nothing marked the files as Wildgate's until `settings.json` was written, last.

**Fix:** The settings are written first, as `settings.pending.json`, and renamed last. A failure, or the next launch, removes
the files that they describe. The supervisor copies, under the directory's lock.

**Cost:** Files in `keys/` and the role directories that belong to no node are no longer copied.

**Tests:** `test_failed_copy_blocks_directory`, `copy_that_was_killed_or_failed_is_repeated`.
