# A stream that was read slowly was reset

**Found by** the model tester `gateway`.

**Symptom.** A client that read one event per second got ECONNRESET after 1,340 of 20,000 events.

**Cause.** `TCP_USER_TIMEOUT` ends a connection whose window stays closed for 120 s, and the window opens only after
about 64 KiB are read.

**Fix.** A blocked stream has no such timeout, except while unread responses make pages shrink.

**Cost.** TCP does not distinguish a slow reader from a stalled one. So a stalled stream stays open while its memory is
not needed, and a very slow one is still reset while it is.

**Tests.** `test_slow_stream_reader_reset` in `tests/regressions` and
`test_stalled_streams_release_the_response_budget`. `test_slow_stream_reader_reset_beside_unread_responses` shows
the remainder, and is expected to fail.
