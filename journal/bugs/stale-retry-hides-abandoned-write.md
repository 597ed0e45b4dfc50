# A retry that had timed out counted as answered

**Found by** the model tester `sockets`.

**Symptom.** A keyed retry of a saved write timed out in the socket of a paused gateway. The app gave up, or used a new key, and got no finding.

**Cause.** A connection looked for a disconnect only after its handler's first poll, in which a retry of a saved write completes. So does the 422 for
a reused key, which also counts as an answer.

**Fix.** Before a response counts as delivered, its handler calls `check_delivery`, which reads the socket's TCP state. After a FIN or a reset it waits for the
connection's check, which drops the handler of a client that has left.

**Not built.** A single yield relies on the runtime's poller having seen the FIN, and misses one behind unread input.

**Cost.** One system call per receipt and per read of the log. Its effect on throughput was not measured.

**Test.** `test_stale_retry_hides_abandoned_write`.
