# `lag_reads`

## The problem

A gateway shows its own receipts at once, and another gateway's records when their commit arrives. On one machine that takes a millisecond, so a service that
writes through one gateway and reads through another passes its tests. The fault must widen that gap, and do nothing else that a real gateway would not.

## Options

| Option | Verdict |
|---|---|
| Delay the commits on their way to the gateway | Legal by construction. But the holder of the write lease must see each commit to answer the writes that others forward, so gateway 0, which most apps read, could not lag. Not built. |
| A second chain index, fed late, with its own read routes | Every route would be consistent. It replays the chain at each start of the fault, doubles the caches, and an open stream cannot move between the two. Not built. |
| Hide the new records from each selected read | A read that the fault does not select would show a record, and the next would take it back. No gateway does that, and a correct app could fail. |
| **One horizon per gateway, which never decreases** | Chosen. Only pages and streams of records, the status and a draw beyond the horizon are altered. Every other response first advances the horizon to the head. |

Catching up is always legal, so no rule is needed for heights, proofs, rounds or the readiness of draws. The price is that an app which polls those routes sees little lag.
A lagging page is a second, real read with a lower `limit` or `from`, so its `next_position` and its trace entry need no editing.

## A refused retry

Faults never select the retry of an admitted write, so no app met 503 after an unknown outcome, except by the luck of a crash. An app that takes a new key after a refusal,
"because the write was not saved", therefore passed every schedule. `lose_response` now takes `status`, which refuses the next retry once.
