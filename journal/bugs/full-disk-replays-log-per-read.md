# With a full disk, each fetched block replayed the log

- **Found by:** the model tester `gateway`.
- **Symptom:** A page of 10 kB took 10 s, in which the gateway read 41 GB.
- **Cause:** Any write after a failed one opened the log again, also that of a reader.
- **Fix:** Only the writer task and the handler of SIGTERM reopen the log. Other writes fail at once.
- **Cost:** None.
- **Tests:** `test_full_disk_replays_log_per_read`.
