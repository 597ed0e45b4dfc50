# A slow reader that pipelined a request was reset

**Found by:** the model tester `reports`.

**Symptom:** A local client sent a small request after that for a page of 210 kB, and read 200 B/s. It was reset after 120 s.
Release 0.3.0 does the same.

**Cause:** The server looked for unsent bytes only after a response of over 1 KiB, so `TCP_USER_TIMEOUT` applied again while
the page was queued.

**Fix:** It looks for them after every response, except on a connection that has carried only plain writes.

**Cost:** One system call for each small response. The fix exposed [another bug](moved-connection-delays-pipelined-response.md).

**Test:** `test_pipelined_slow_reader_is_reset`.
