# Peer connections

## Problem

100 validators have 4,950 pairs, and all of them may share 4 cores and 1 GiB. Launch has 8 core-seconds in
all, and a leader's fan-out to 99 peers is on the path of every block.

All numbers are from one thread on loopback, in a release build. The machine was shared with builds.

## Handshake

| Noise pattern | Scalar multiplications per side | Both sides, two runs |
|---|---|---|
| `KK` | 4 | 663, 520 µs |
| **`NNpsk0`, keyed by the secret of the two static keys** | 2 | 329, 319 µs |

`NNpsk0` loses resistance to key-compromise impersonation: the thief of a node's key can pose as anyone
towards that node. Such a node already counts as faulty. With either pattern the first message can be
replayed, which would let a recording evict a live connection, so the dialer confirms with a third message.
It adds no round trip.

## When to connect

The whole mesh took 2.0 and 2.3 s of one core, a quarter of the launch budget. So a validator dials on
demand, and fills in the rest over 25 s. A first start then needs only the first leader's 99 connections.
Above 200 validators there is no background mesh: at 1,000 it would have 999,000 socket ends.

That was reversed later: the mesh is now connected before the timers start (`pacemaker-timers.md`), and
`launch-time.md` has what made that affordable.

## Memory

A connection owns no read buffer (one per thread is shared) and no write buffer while it is idle. Even so,
the first version took 8,457 bytes of heap per end, 84 MB for the mesh. The guess was the cipher state. The
cause was the task: its future is 1,872 bytes, and two layers of `async fn` around it for cancellation each
reserved another copy. Boxing it gave 4,942 bytes.

## Sending

`send` encrypts and writes on the caller's stack when the queue is empty. Sending 3 kB to each of 99 peers
took 0.77 and 0.92 ms; with the 99 receptions on the same thread, 1.3 and 1.6 ms. A stream of 4 MiB messages
ran at 1.0 GB/s with both ends on that thread. A writer task per connection was not built for comparison.

## Simultaneous dials

"The newest connection wins" fails when two nodes dial each other at once, because each can see a different
one as newer and close the other. A fixed winner fails after a power loss, when the winner is a dead socket.
A link therefore keeps one connection per direction and writes to the newer.

A dialer drops its unconfirmed connection if the peer's has already arrived. That was expected to remove
most duplicates, and does not when all validators restart together and query each other: one validator
then had 174 descriptors, so about two thirds of its links were double. They cost memory and handshakes
only, and were left.

Connecting the mesh first removed nearly all of them, as each pair then has one dialer and nothing is sent
before. After two full restarts a validator had 123.7 and 124.4 descriptors on average (at most 136), against 122.7
at the first launch. The 0.7 came from opposite validators in the ring, which both dialed; now only the lower
index does. A tie-break for the remaining 1 to 2% was not built.
