# A retry was saved twice after a running gateway's `idempotency.index` was overwritten

- **Found by:** the model tester `logbooks`. Earlier releases have it too.
- **How it showed:** After a wipe, a backup of the index was copied over the running gateway's rebuilt one. The retry of the write at position 3 got position 40.
- **Cause:** A lookup follows offsets from memory, and an entry's checksum covers only its content and offset. A rebuild gives the same keys other offsets, so the lookup read another key's valid entry.
  An append also replaced entries of the other file with valid ones, which hid their keys after a restart.
- **Fix:** Each entry of a chain must belong to the key's bucket. A lookup that reads entries, and each append, compare the last checkpoint with the file.
  An append also refuses a file that is longer than the process has made it. The gateway then opens the file as at a start, and indexes what it lacks.
- **Limits:** A copy that passes the append's offset between those checks and the write, or is still running when the file is opened again, can leave a mix of both files.
  [The next start detects that](mixed-index-saves-retry-twice.md). So does a lookup, unless the other file has a key of the same bucket at that offset, which has no test.
- **Cost:** One read of 64 bytes per retry, and one with an `fstat` per update. After an overwrite, writes get 503 for at least 1 s.
- **Tests:** `lookup_in_an_overwritten_file_is_an_error_and_not_a_miss`, `update_of_an_overwritten_file_fails_and_keeps_its_keys`, `test_extended_index_is_reopened_without_retry`.
- **Closed:** Version 5 of the file has a salt, so a lookup detects any entry of another file: `lookup_never_misses_a_key_whose_entry_another_index_has_overwritten`.
