# The HTTP/2 preface got no response

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** The connection closed without a byte.
- **Cause:** hyper writes no error response for that preface, and the server replaced only those that it writes.
- **Fix:** It gets 505 with a problem body.
- **Test:** `unparsable_request_gets_a_problem_after_the_earlier_responses`.
