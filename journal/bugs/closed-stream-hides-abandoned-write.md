# A stream that was closed behind a proxy counted as a reader

**Found by** the model tester `casinos`, in the fix for [timeouts behind a proxy](proxy-hides-timeout.md).

**Symptom.** An app read a stream's first event behind a proxy, and closed it within 0.1 s. A later write lost its receipt, and was never retried or read.
The run had no finding and nothing unchecked.

**Cause.** A local client's FIN within 250 ms of its request did not end a stream, and every event counted as read when it was sent.

**Fix.** After a FIN, the next event waits for seven comments, which are probes. A proxy that resets ends the stream, so the finding is certain. Without a reset, the events count as read
only if the FIN came within 20 ms of the request and before the first event. Otherwise they are unconfirmed, like a page, and the finding counts as unchecked.
The time alone does not decide, since a client can read its event and close within 20 ms. The comments wait for the end of an event that `split_event` has split.

**Not built.**
- Ending a stream at any FIN, or counting all its later events as unconfirmed, fails a correct app that reads with `nc -N`.
- Ending it at a FIN after the first event cuts the stream of such a client if it is descheduled before its `shutdown`.

**What passes.** A stream that is cancelled within 20 ms and before its first event, behind a proxy that never resets. The gateway gets the request, a FIN and
acknowledgements, as from `nc -N`.

**Cost.** One `getsockopt` per chunk of an app's stream. A half-closed stream's next event comes 0.8 s later, once.

**Tests.** `test_closed_stream_hides_abandoned_write`, `test_cancelled_stream_hides_abandoned_write`, `test_app_that_half_closes_with_its_stream_request_passes`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected. Tests: `stream_that_may_be_closed_leaves_an_abandoned_write_suspected`, `test_closed_stream_hides_abandoned_write`.
