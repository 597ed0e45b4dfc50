# A stream that was read slowly was reset

**Found by** the model tester `gateway`.

**Symptom.** A client that read one event per second got ECONNRESET after 1,340 of 20,000 events.

**Cause.** `TCP_USER_TIMEOUT` ends a connection whose window stays closed for 120 s, and the window opens only after
about 64 KiB are read.

**First fix.** A blocked stream had that timeout only while unread responses made pages shrink. A slow reader was still reset
then, and a stalled one was never closed otherwise.

**Fix.** Every 5 s, a response with unsent bytes reads the length of its client's receive queue through `sock_diag`. That shows each
byte that the client reads, and the connection ends after 120 s without one.

**Small pages.** The model tester `retries` found that a page of 210 kB was still reset: it fits the socket, so its exchange ended, and with it that
check. An exchange now lasts until the socket has sent the response, or the client sends a request. That costs one system call per response over 1 KiB.

**Remote pages.** A page for a client in another network namespace always had the timeout. It now has it, like a stream, only while pages shrink.
That let [stalled clients keep every connection](unread-remote-pages-hold-connections.md).

**What remains.** While pages shrink, a slow client in another network namespace is closed. Until its window opens, its packets are the same whether it
reads slowly or not at all, so no server can keep the one and close the other. That variant of the second test is expected to fail.

**An unexpected pass.** That variant passed once in CI. The model helper `flakes` found why: only the first 100 stalled streams filled the budget, and their
timeout ended the pressure just before the reader's. The test now replaces them 30 s into the read.

**Tests.** `test_remote_slow_reader_of_page_is_reset`, `test_slow_reader_of_small_page_is_reset`, `test_slow_stream_reader_reset`, `test_slow_stream_reader_reset_beside_unread_responses`,
`test_stalled_stream_is_closed_after_the_idle_timeout`, `test_stalled_streams_release_the_response_budget`.
