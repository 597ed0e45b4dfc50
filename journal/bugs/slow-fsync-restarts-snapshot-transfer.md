# A slow fsync restarted the transfer of a snapshot without end

- **Found by:** a model tester.
- **Symptom:** With 10 s per fsync, the rendezvous dropped the connection, and `join` deleted what it had and began again.
- **Cause:** `join` fsynced each file without reading from the socket, and `TCP_USER_TIMEOUT` also ends a zero window after 8 s.
- **Fix:** It fsyncs all files after `Start`, when the rendezvous has nothing to send.
- **Cost:** None.
- **Tests:** `test_slow_fsync_restarts_snapshot_transfer`.
