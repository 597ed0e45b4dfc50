# A gateway with a large index refused saved retries after a restart on a full disk

- **Found by** the model tester `volumes`.
- **Symptom.** With an intact index of over 2^21 keys, retries of the newest keys got 503 until there was space.
- **Cause.** `KeyIndex::open` failed if it could not write the filters of a full segment to their unnamed file. The indexer then
  [went on without the index](restart-on-full-disk-refuses-reads.md), with only the log's first 2^20 keys.
- **Fix.** After such a failure the filters stay in memory, as after a failed update. The next update writes them, or returns the error.
- **Cost.** 5 MiB of memory per 2^21 keys until there is space.
- **Tests.** `finds_every_key_while_segment_files_cannot_be_written` in `crates/gateway/src/key_index.rs`.
