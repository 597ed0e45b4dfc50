# The embedded client accepted an idempotency key and saved its repeat again

- **Found by:** a model that read the manual.
- **Symptom:** Two requests with one key got two positions.
- **Cause:** The client stores keys for the gateway, which looks them up. It has no index of its own.
- **Fix:** A request with a key fails with `WriteError::UnindexedKey`, unless the caller has declared its own index with `with_own_key_index`. The audit still notes repeated keys that such clients have stored.
- **Rejected:** An index in memory would miss the retry after a restart, which is what a key is for.
- **Test:** `newest_process_with_a_writer_key_supersedes_the_others`.
