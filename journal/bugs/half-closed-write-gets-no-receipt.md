# A write from a client that half-closes gets no receipt (open)

**Found by** the model tester `outside`.

**Symptom.** After `shutdown(SHUT_WR)`, as `nc -N` calls it, the record is saved and the client reads EOF. A retry with
the same key gets the receipt.

**Cause.** The server takes a FIN for a disconnect. A client that has left sends the same FIN.

**Fix.** None; these designs were rejected without being built. Answering after every FIN would count lost receipts as
delivered, and keep each timed-out attempt's connection for up to 30 s during an overload. Only sending bytes tells the
two clients apart, but an interim 1xx or an early part of the status line confuses the simple clients that half-close,
and a proxy accepts those bytes for a client that has left.

**Tests.** `test_half_closed_write_gets_no_receipt` in `tests/regressions`, marked as an open bug.
