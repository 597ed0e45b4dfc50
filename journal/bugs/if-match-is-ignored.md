# A write with a false `If-Match` was saved

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** `If-Match: "999"` got 200, so an app that used it for optimistic locking lost its protection in silence.
- **Cause:** No route read a precondition.
- **Fix:** The server's guard answers 412 to an unsafe method with `If-Match` and a tag, `If-None-Match: *` or `If-Unmodified-Since`.
- **Rejected:** RFC 9110 has a server ignore `If-Unmodified-Since` if the resource has no modification date. That would save a write whose sender believes it conditional, which is this bug.
- **Cost:** One pass over a request's headers.
- **Test:** `a_write_with_a_false_precondition_is_refused`, `test_if_match_is_ignored`.
