# A write from a client that half-closed got no receipt

**Found by** the model tester `outside`.

**Symptom.** After `shutdown(SHUT_WR)`, as `nc -N` calls it, the record was saved and the client read EOF. Reads failed in the same way.

**Cause.** The server took every FIN for a disconnect. The findings and the handling of overload need to see disconnects at once,
and a client that has left sends the same FIN.

**Fix.** Three checks in `crates/server/src/disconnect.rs` separate the two.

| Client | Evidence |
|---|---|
| In the node's network namespace | `sock_diag` shows whether a process still holds its socket. |
| Any other | It gets the start of the response, `HTTP/1.`, as seven probes of one byte. A closed socket answers with a reset. |
| Behind a TCP proxy, which forwards a close as a half-close | The same probes: the proxy cannot forward the second, and closes its socket. After a FIN that is over 250 ms later than the request, a local client gets them too, and the handler waits for their result. |

**First fix.** Such a late FIN counted as a disconnect, so a client that half-closed late still got no response.
Its test modelled a proxy by a half-close alone, which that client sends too. It now uses a real proxy.

**Not built.** An urgent byte as the probe is invisible to most clients, but can block a proxy that uses `splice`. An interim
1xx would be the first line that a simple client reads. Answering a late FIN without probes would hide each timeout behind a proxy from the findings.

**Cost.** Seven system calls per disconnect. A late half-close delays one response by up to 0.8 s, and splits its status line over several segments.
It still ends a stream, whose next event would count as delivered before a reset could arrive. The probes [miss some timeouts](proxy-hides-timeout.md), and were [not sent after
`100 Continue`](expect-continue-hides-disconnect.md). The server reads 32 KiB ahead, since the model tester `retries` found that any pipelined request hid the FIN.

**Tests.** `tests/regressions/test_half_close.py`, `response_waits_until_a_proxy_can_have_failed_to_forward_the_probes`.
