# Failover of reads

Three bugs had one cause: a client knew too little about the log behind a response. A `get_draw` after a failover got 404 for a draw that the client had read,
a descending read skipped records, and readers stayed on a gateway that was cut off from the validators.

**Invariant:** a client sends no read to a gateway whose known height is below one that it has learned from any gateway.

## Where the height comes from

| Option | Result |
|---|---|
| The `height` of each record and the `beacon_height` of each draw | Pending draws and empty pages have none, and Rust returns pages unparsed. It needs a rule per route in four SDKs. |
| A status request after each read | It doubles the requests, and request faults select it. |
| **The header `Wildgate-Height`** | One layer in the server, and one line in each SDK. It is read after the handler, so it covers the body. |

The first plan also sent that height as `seen_height` of `Wildgate-Call`. But the findings take that for what the app can have known, and the header
also covers records that a filter or a limit has left out. So the SDKs keep the two apart. Under `lag_reads` the header [ends at the horizon](bugs/lagging-gateway-misstates-height.md).

## A gateway that is cut off

A gateway cannot tell its own isolation from a network without a quorum, in which it must keep answering reads and queueing writes.

| Option | Result |
|---|---|
| Refuse reads without recent commits | It breaks that promise. |
| Refuse them if another gateway is ahead | The partition usually separates the gateways too. Only the client reaches both. |
| Repeat each read on the other gateways | A paused one costs 10 s per read, and the trace shows reads that the app did not make. |
| **State it, and let the client compare** | After 5 s without a commit, reads have `Wildgate-Stalled`. The client asks the others for their heights, and the invariant moves it if one is ahead. |

Open streams and load balancers see no header. So after 40 s, which is beyond the promised outage of 30 s, `/readyz` answers 503 and a stream ends at its next keep-alive.

Reads from an isolated gateway can still be old: for 5 s, for one further probe interval, and for as long as the client reaches no better gateway. Ruling that out
would take a quorum's confirmation of each read, which an outage does not give.
