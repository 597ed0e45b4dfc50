# A refused upload got a reset instead of its status

**Found by** the model tester `gateway`.

**Symptom.** A write of 8 MB without a token got EPIPE instead of 401, and likewise for 403 and 421.

**Cause.** Closing a socket with unread input resets the connection. This affected every early response, such as 404 and
405.

**Fix.** After such a response the server closes only its sending side, and discards input until the client closes.

**Cost.** The connection counts against the limit for up to 60 s longer.

**Tests.** `test_access_refusal_resets_upload` in `tests/regressions`;
`early_response_reaches_a_client_that_sends_its_whole_body_first`.
