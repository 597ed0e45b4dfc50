# Failover of reads

Three bugs had one cause: a client knew too little about the log behind a response. A `get_draw` after a failover got 404 for a draw that the client had read,
a descending read skipped records, and readers stayed on a gateway that was cut off from the validators.

**The first invariant:** a client sends no read to a gateway whose known height is below one that it has learned from any gateway.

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

## The check moves to each response

A model tester broke the first invariant in three ways: [a 404 had no progress headers](bugs/cut-off-gateway-answers-final-404.md), [one URL can be several gateways](bugs/sdk-reads-backward-behind-load-balancer.md),
and [an error can hold a receipt](bugs/read-lacks-receipt-of-reused-key.md). It was about requests and URLs, and the promise is about responses.

**Invariant:** the app gets no result of a read, whatever its status, that may lack a height which the client had learned before it sent the read.

| Option | Result |
|---|---|
| Compare the response's `Wildgate-Height` | It is an upper bound. A node that appends between the handler's read and the header passes with the old page, and that is the very moment at which a read follows its receipt. |
| Read `Wildgate-Height` before the handler | The client then learns less than the body shows, and the next read can go backward. |
| Send the least height, and let the node answer 503 | It is exact too. But the trace gets refusals, which the findings judge, and the check of a stalled gateway stays in the SDKs anyway. |
| **A second header, `Wildgate-Start-Height`** | The client compares the lower bound and learns the upper one. One node always passes, since its height never falls. |

Only the last was built. The probe of `/readyz` before the first read from another URL stays, so that the trace has few reads that the app has not seen.

Costs: one more header and one more read lock per read. A discarded response costs a backoff of 25 to 50 ms at first. A client cannot tell a lagging gateway from a new network
at the same URL, so its reads wait until that has the old height, or time out. A balancer that keeps a connection on one gateway gives the retry the same gateway, so the read waits for it.

## Heights belong to an instance

A model tester found that both of those last costs are bugs in plain use, and that both have a fix. **The invariant above now holds per network instance.**

| Option for [a new network at the URL](bugs/client-cannot-read-new-network.md) | Result |
|---|---|
| Compare `network_id` from `/readyz` after a discarded response | A restored copy has the same id. A client that has only written has never seen one. |
| Learn the instance id, send it, and fail with 421 | It is prompt and clear, but breaks an app that outlived its network with 0.5.0. The option `instance_id` already gives it. |
| Clear the heights when the id changes | A buffered event or a late receipt of the old network would raise them again, for good. |
| **Every response names its instance, and each height is stored under the instance of its response** | Nothing is cleared, so the order of responses does not matter. |

The id suits this: it stays across `down` and `up`, where heights stay comparable. A new network has another even with the same seed and inode, since its genesis has a random nonce.

An open `follow_records` resumed at its position in the new log, as in 0.5.0. It [now fails with 421](bugs/stream-resumes-in-new-network.md).
What remains: the first write to a new network still carries the old `seen_height`. A restore that `up` cannot tell from the original keeps its id, and reads wait for the old height.

For [a pinned connection](bugs/reads-stay-on-pinned-connection.md), replacing the connections after each discarded response was rejected: a healthy round-robin balancer causes those for up to 1% of reads,
and a client that only reads discards nothing. They are replaced with the probe of a stalled gateway instead, at most every 5 s.
