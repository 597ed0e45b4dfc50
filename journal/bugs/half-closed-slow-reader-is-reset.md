# A slow reader that had half-closed was reset

- **Found by:** the model tester `tables`.
- **Symptom:** A local client half-closed after its request, read a page of 210 kB at 200 B/s, and got ECONNRESET.
- **Cause:** A FIN ended the [wait for the response's transmission](slow-stream-reader-reset.md), which left `TCP_USER_TIMEOUT` in force.
- **Fix:** After a FIN, the node closes its sending side and continues to wait. Reads then report no reset, so `getpeername` detects it.
- **Cost:** Such a connection is polled every 250 ms while it has unsent bytes.
- **Tests:** `test_slow_reader_of_small_page_is_reset` and `test_reset_after_half_close_releases_the_connection` in `tests/regressions`.
