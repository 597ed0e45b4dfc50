# A CRLF after a body made the next write count as expired

- **Found by:** a model tester.
- **Symptom:** With `retain`, a new key on a connection that had been idle got 503, and a retry got `retry_window_expired`.
- **Cause:** The unconsumed CRLF counted as the first byte of the next request, whose age then included the idle time.
- **Fix:** A connection drops empty lines before it starts a request, within the same idle timeout.
- **Cost:** None.
- **Tests:** `age_excludes_an_empty_line_after_the_previous_request`.
