# A write on a connection that hyper kept got 503 for the connection's idle time

- **Found by:** a model tester. No release had the bug.
- **Symptom:** With `retain`, Java's `HttpClient` sent a new key on a connection that had been idle beyond the margin. If another client had got `retry_window_expired` meanwhile, the write got 503 for a wait that it had not had.
- **Cause:** The server dates a request when it starts to read it, which needs the connection back from hyper. It took it back only after an HTTP/1.1 request whose `Connection` was absent or exactly `keep-alive`.
  hyper keeps more, such as `Connection: Upgrade, HTTP2-Settings` and HTTP/1.0 with `keep-alive`. Their next request had the time of the previous one.
- **Fix:** The server reads `Connection` as a list of options, as RFC 9112 does, and takes back each connection that persists.
- **Limit:** hyper still keeps the connection for one more request if a handler has left a body unread, as for a 404. The server cannot see whether hyper already has that request's first bytes, so it keeps the earlier time. The 503 is then true, and its retry has the right age.
- **Tests:** `age_excludes_the_idle_time_of_each_form_of_persistent_connection`. `test_write_after_an_unread_body_is_not_refused_for_the_idle_time` is expected to fail.
