# A large write's timeout behind a proxy counted as answered

**Found by** the model tester `casinos`, in the fix for [timeouts behind a proxy](proxy-hides-timeout.md).

**Symptom.** A write of 300 kB timed out after 2 s behind a proxy while the gateway was paused, and was repeated under a new key. The run had no finding and nothing unchecked.

**Cause.** Flow control held the end of the body and the FIN in the proxy's socket, so they arrived together after the pause. The FIN's delay and the request's age
were both measured from the last byte's arrival, so the client looked like `nc -N` with a prompt receipt.

**Fix.** The FIN's delay has an upper bound too, from the earliest time at which the client can have sent the last byte. That bound decides on the probes, so a proxy that resets
gives the finding. If no reset follows, equal records count as unchecked.

**Not built.**
- Measuring from the handshake makes every request on a pooled connection old.
- Counting such a receipt as unknown. A client that half-closes with a large write during a pause sends the same segments as a proxy that never resets, since the FIN waits behind
  the body in both. It must pass, so behind that proxy an app that gives up on such a write, and saves no copy, passes too.

**Failed attempts.** The bound alone changed nothing with one gateway, which has no heartbeat, until [it dated bets](false-bet-after-draw-on-paused-single-gateway.md) by the socket's
idle time after a full read. That worked only on loopback. With an MTU of 1,500 the read opens the receive window, and new bytes reset the idle time before it returns.
The connection now reads that time first, if 32 KiB are waiting.

**Cost.** One `FIONREAD` call per read. After a pause, a client that half-closes with a large write waits up to 0.8 s for the probes, and can get its status line in pieces.

**Tests.** `test_large_write_timeout_behind_proxy_hides_duplicate_write`, `test_app_that_half_closes_with_a_large_write_passes`.

**Closed** by [the trace's checker](../trace-checker.md). Suspected if the half-close may be a timeout. Tests: `receipt_after_a_half_close_leaves_both_findings_suspected`, `test_large_write_timeout_behind_proxy_hides_duplicate_write`.
