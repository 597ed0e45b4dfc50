# A timeout behind a proxy counted as answered

**Found by** the model tester `sockets`, in the fix for [late half-closes](half-closed-write-gets-no-receipt.md).

**Symptom.** A write timed out behind Node's `client.pipe(upstream).pipe(client)` and was repeated without a key. The run had no finding and nothing
unchecked. Four chained proxies had the same effect, as did a timeout under 250 ms behind any local proxy, which is older. The fix's tests showed it
for `abandoned_write`, for lookups and for `redraw` too.

**Cause.** A FIN that no reset followed counted as a client that is still reading. That proxy never resets, a chain needs more than seven probes,
and an early FIN of a local client gets none.

**Fix.** The gateway gets the same packets from such a proxy as from a client that half-closes and reads. So it sends the response, and reports its
delivery as unknown. The inspector applies its rules as if the response were lost, and counts the resulting finding as unchecked. A later answer resolves it.

| FIN after the request | Counts as |
|---|---|
| Within 20 ms, as from `nc -N` | Delivered. If a receipt took 1 s or more, only equal records after it are unchecked, since the client may have given up without a further packet. |
| Later, with a reset or a closed local socket | Lost |
| Later, without | Unknown: a receipt, a retry's answer, a page, a proof, or a wait for a draw |

A wait for a draw ends at the FIN, through a callback. The probes take 0.8 s, and a wait that stays open for 0.5 s after a second draw acquits that draw for good.

**Not built.**
- Counting every response after a FIN as unknown makes each correct `nc -N` client inconclusive.
- Counting only equal records as unchecked passes an app that gives up behind that proxy.
- Probing an early local FIN would turn its unchecked request into a finding. But it splits the status line for a client that a busy machine
  deschedules between its request and its `shutdown`, and simple clients read that line with one `recv`.

**Cost.** A correct app can be inconclusive if it half-closes over 20 ms after a request and before the response. That is rarer than a timeout behind a proxy.
A remote client's response now waits for the probes after such a FIN, not only after 250 ms.

**A timeout under 20 ms** behind a proxy counts as answered if the receipt follows within 1 s, because a correct app sends the same segments. These are captures at the gateway,
of a client that half-closes 2 ms after its write and reads the receipt, and of one that closes after 2 ms behind the tests' proxy and behind Node's. `>` is to the gateway.

    half-close   >SYN <SYN >ACK >175 bytes <ACK >FIN <157 bytes >ACK <FIN >ACK
    test proxy   >SYN <SYN >ACK >175 bytes <ACK >FIN <157 bytes >ACK <FIN >ACK
    Node         >SYN <SYN >ACK >175 bytes <ACK >FIN <157 bytes >ACK <FIN >ACK

Probes would expose a proxy that resets, at the cost above, and no other. Only `duplicate_write` is missed: a direct client that leaves that soon has cancelled its write,
and gets no `abandoned_write` either. `test_app_that_half_closes_with_equal_writes_passes` is the correct app.

**A page of draws** at first counted as read after any FIN, since it also acquits a `redraw`. It is now unknown like other pages, and both findings count as unchecked
(`test_discarded_page_of_draws_hides_abandoned_write`, `test_discarded_page_of_draws_hides_redraw`).

The fix missed [large writes](large-write-hides-timeout.md) and [streams](closed-stream-hides-abandoned-write.md).

**Tests.** `test_proxy_that_discards_the_receipt_hides_duplicate_write`, `test_proxy_that_discards_the_response_hides_abandoned_write`, `test_proxy_hides_redraw`,
`test_short_timeout_behind_proxy_hides_duplicate_write`, `test_app_that_half_closes_with_each_request_passes`.
