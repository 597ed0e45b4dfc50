# A transient read error hid intact shards

- **Found by:** the model tester `core`.
- **Symptom:** After 2 s of EIO on reads, a wiped gateway could not get the shards until the validators restarted.
- **Cause:** `read_body` returned `None` for an IO error as for a bad checksum, and the index then dropped the location. Errors also became absence in the replay, the height table and the fetch of missing payloads.
- **Fix:** Those functions return the error. Only a failed checksum makes data missing.
- **Cost:** None.
- **Tests:** `test_transient_read_error_hides_shards`, `an_io_error_is_not_damage`.
