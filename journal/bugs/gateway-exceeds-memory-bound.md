# A gateway exceeded its bound on memory (open for rare forms of waiting reads)

- **Found by** [measurement](../chance-failures.md).
- **Symptom.** Eight clients that abandon writes of 760,000 small records during an outage took it to 1,383 MiB, against the documented 1.1 GiB.
- **Cause.** The limit of 128 MiB counts only the bodies. Their records, and the summaries for the trace, take over ten times as much, and seven such bodies were parsed at once, also for clients that had left.
- **Fix.** Large bodies share a budget of 16 MiB from the start of their parse until they are in the trace. One that is abandoned before its turn is not parsed. Forwarded batches share the budget, which replaces their own limit.
  The peak is now 721 to 736 MiB, in three runs. With 32 MiB, and a share that ended with the parse, it was still 1,180 MiB.
- **Cost.** The largest bodies are parsed one at a time. Bodies of up to 1 MiB are not affected.
- **Tests.** `test_abandoned_large_writes_stay_within_the_bound_during_an_outage`, and `test_waiting_draws_fit_beside_the_writes`.

## What remains

A read that waits for a draw takes 11 KiB, so the 25,000 connections now fit beside the writes. With `Connection: close` or HTTP/1.0 it took 24 KiB, because hyper keeps its buffers.
Now such a read waits without hyper too, which gets the request's bytes once the response is ready, and so applies the same rules to the connection as before.

hyper still holds a read that is pipelined, has over 32 headers, or follows a request whose body was left unread.
About 17,000 of those, together with the largest writes in an outage, would exceed the bound. The two were measured separately. That variant of the second test is expected to fail.
[Every validator also stores all forced outcomes](forced-outcomes-depose-honest-leaders.md).
