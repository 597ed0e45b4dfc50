# `Expect: 100-continue` hid a disconnect

**Found by** the model tester `sockets`, in the fix for [late half-closes](half-closed-write-gets-no-receipt.md).

**Symptom.** curl timed out on a write of over 1 MiB, from another network namespace or behind a proxy, and repeated it without a key. The run had
no `duplicate_write` and nothing unchecked.

**Cause.** Probes are the first bytes of the response, so they are sent only before any byte is written. The interim response counted as such bytes.

**Fix.** A response is unsent until its handler has returned, unless hyper is in the middle of the interim response. That costs nothing.

**Test.** `test_expect_continue_hides_disconnect`.
