# A write from a client that half-closed got no receipt

**Found by** the model tester `outside`.

**Symptom.** After `shutdown(SHUT_WR)`, as `nc -N` calls it, the record was saved and the client read EOF. Reads failed in the same way.

**Cause.** The server took every FIN for a disconnect. The findings and the handling of overload need to see disconnects at once,
and a client that has left sends the same FIN.

**Fix.** Three checks in `crates/server/src/disconnect.rs` separate the two.

| Client | Evidence |
|---|---|
| In the node's network namespace | `sock_diag` shows whether a process still holds its socket. |
| Any other | It gets the first byte of the response, `H`, at once. A closed socket answers with a reset. |
| Behind a TCP proxy, which forwards a close as a half-close | The kernel's time from the request's last byte to the FIN. Over 250 ms counts as a disconnect. |

**Not built.** An urgent byte as the probe is invisible to most clients, but can block a proxy that uses `splice`. An interim
1xx would be the first line that a simple client reads. Answering a late FIN too would hide each timeout behind a proxy from the findings.

**Cost.** One system call per disconnect, and six more for an early one. A client that disconnects within 250 ms behind such a proxy
counts as answered, so its duplicate gets no finding. A client that half-closes later still loses its connection. So can one whose FIN
waits behind over 32 KiB of pipelined requests. The server reads ahead that far, since the model tester `retries` found that any pipelined request hid the FIN.

**Tests.** `tests/regressions/test_half_close.py`.
