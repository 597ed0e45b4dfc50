# A connection that changed threads lost a pipelined response

**Found by:** the model tester `signers`.

**Symptom:** A client requested a page, a write and the status, 0.7 s apart, read nothing, and half-closed. It lost the third response in
5 of 6 runs, and in none before the fix for [pipelined slow readers](pipelined-slow-reader-is-reset.md).

**Cause:** Under a light load, connections move to one thread after a second. That fix postponed the check for a move from the write's
response to the next request, at 1.4 s. The new thread's poller does not report a socket with an unsent page as writable, so the status
stayed in the server, where the [late half-close](half-closed-write-gets-no-receipt.md) discarded it.
A move also lost the state that keeps a slow reader after a plain write.

**Fix:** A connection does not move while it has unsent bytes, and a late half-close discards no response.

**Cost:** One system call per move.

**Tests:** `connection_with_unsent_bytes_stays_on_its_thread`, `test_late_half_close_drops_pipelined_responses`.
