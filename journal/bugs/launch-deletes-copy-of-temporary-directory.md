# A launch deleted a user's copy of a temporary directory

**Found by:** the model tester `operator`.

**Symptom:** `cp -a $WILDGATE_DATA_DIR $WILDGATE_DATA_DIR.kept` was gone after the next launch.

**Cause:** The removal of orphans tested only the prefix of the name.

**Fix:** The name ends with the directory's own inode number, and only a match is removed. At the stop, the directory is
removed only if its path still names it.

**Rejected:** Requiring the generated form, which `wildgate-ephemeral-backup` has too. A marker file, which an interrupted
removal can delete first.

**Cost:** Orphans of earlier releases are no longer removed.

**Tests:** `test_launch_deletes_copy_of_temporary_directory`, `copy_of_a_temporary_directory_is_never_removed`.
