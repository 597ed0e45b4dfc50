# Recovering from a retry storm, and memory over long runs

The machines and the method are those of [the cost per request](gateway-per-request.md).

## The storm

Clients send 20,000 single writes/s on up to 18,000 connections. After 500 ms without an answer they close the connection and retry on a new one.
The validators pause for 3 s. Afterwards the old gateway stayed at 20,000 to 30,000 timeouts a second in most runs for as long as they lasted.

The state sustains itself. The clients have a backlog, so all 18,000 connections are busy, and a server that is fair to all of them answers each
after 18,000 divided by its rate. Below 36,000 writes/s that exceeds the timeout, and each timeout costs an accept and a close on top.

| Step, with the preset `healthy` | Seconds from the end of the pause until the timeouts stop |
|---|---|
| Before | Over 13 |
| The cheaper request, on two threads | Over 13 |
| On three threads | 5, 5 |
| The runtime's global queue, which brings receipts and new connections, gets every second turn and not one in 31 | 10, 6 |
| That on four threads | 4 |
| **At most 64 accepted connections wait for a thread**; three threads | 3, 2, 2 with one turn in 31, 8 and 2 |
| The same on two threads | 4 |

I first gave new connections and receipts a higher priority, and that made it worse. The acceptor then emptied the kernel's queue into the
threads' queues, where connections outlived their clients, and it took 0.55 cores against 0.23. The remedy is the opposite: finish the work on open
connections, whose clients are still waiting, and leave the new ones in the kernel, where an abandoned attempt costs little. Three threads
stay the limit on 4 cores, so that the client's thread always has a core without one. With a timeout of 200 ms they needed 3 s, and two threads 5.

A queue of writes that is limited by waiting time, with 429, was not built. The time was lost before the write queue, which drains at 300,000 records/s. A 429
costs the same `recv` and `send` as a receipt, and it would end the promise that a write survives an outage of 30 s without a retry.

### The kernel's queue

The history check on a machine that left the gateway 0.25 cores showed a further collapse. Almost no write of the storm got a receipt, because the kernel's full
queue took longer to drain than the timeout. The listener now calls `listen` again when its queue has not been empty for 500 ms, with the
number that it accepts in 50 ms. A short burst keeps the whole queue, because a dropped SYN costs its client a second.

| One run each | Before all changes | Without this one | With it |
|---|---|---|---|
| 1 core, 20,000 writes/s, which is too many: receipts per second after the pause | 900 | 11,800 | 16,800 |
| 1 core, 8,000 writes/s: seconds until the timeouts stop | Over 13 | 12 | 7 |
| 2 cores, 20,000 writes/s: the same | | Over 13 | 9 |

With all changes and the preset `hostile`, goodput was at the offered rate in the first second after the pause, and the timeouts stopped after 3, 3, 2 and 3 s on three machines. Release 0.2.0 recovered
in one of four runs, after 6 s.

At 35,000 writes/s with a timeout of 200 ms, which is below that network's p99, goodput stayed at 23,000/s while the generator's two threads were saturated. With four it was
34,000 to 51,000/s, but the timeouts had not stopped after 13 s.

The history check passed with its 16 faults on 3 shared cores, for 150 s of which a storm offered 15,000 writes/s with a timeout of 300 ms. That was before the last change. Of its 48,086 attempts, 12,713 got no
response and 4,154 got 429 or 503.

### Abandoned requests

A request whose client has left before its accept is still parsed and admitted, which was suspected of sustaining the storm. An experimental
build counted such connections, and optionally closed them unparsed. Seven validators shared one core of a busy machine, with a pause of 3 s and a timeout of 500 ms.

| Two runs each | Connections abandoned before their accept | Runs that recovered in 15 s: parsed | Closed unparsed |
|---|---|---|---|
| 12,000 writes/s | 3 to 6% | 0 | 1 |
| 20,000 writes/s | 0 to 7% | 0 | 0 |

The short queue already keeps that share small, and a later disconnect drops the handler at once. Four further runs at 12,000, which closed none, recovered twice, so
the one recovery is within the noise. The change was not kept. At 6,000 writes/s the timeouts stopped within 3 s.

## Memory over 40 minutes of `chaos`

The gateway grew from 70 to 165 to 188 MiB. There were five causes.

| Cause | Change | Evidence |
|---|---|---|
| The label filters: 2 bytes per distinct key of each batch | Pages of 64 KiB in an unnamed file; the newest 1 MiB in memory | With the next row only, the heap still reached 105 MiB in 5 minutes |
| The idempotency filters: 2.5 bytes per key | Only the newest segment of 2 million keys is in memory | |
| hyper's buffers in the 2,000 connections that each stall adds to the clients' pools | No buffers between requests | 60 MiB after 5 minutes, and 71 after 9 |
| The activity log: 4,096 events of several small allocations, which pin pages among the requests' | One ring of JSON text | 4 MB in a heap profile, and the only live data that grew |
| Each of 14 arenas keeps a free top up to the trim threshold | 1 MiB, and 16 MiB for a minute after heavy page faults | A fixed 1 MiB saved about 10 MiB but cost 0.2 cores at 300,000 records/s. A fixed 4 MiB cost nothing, but memory crept on. |

A new key must be checked against every older segment, so one file per segment would cost a read for each. The files are therefore transposed: a row has one
bucket of each of 16 segments, so one read covers 33 million keys, and adding a segment rewrites its group. A mapped file would have counted as memory again, and
one hash table on disk would have dirtied a random page for each write, on the disk that the validators fsync.

The heap was also trimmed on the client's thread, which times the commits. That now runs on a blocking thread.

The gateway's PSS in MiB, with seed 1, one run each:

| Minute | 5 | 7 | 10 | 15 | 19 | 25 | 30 | 36 | 39 |
|---|---|---|---|---|---|---|---|---|---|
| Without the last two changes, and a threshold of 4 MiB; means of 2 minutes | 70 | 71 | 77 | 80 | 80 | 86 | 84 | 90 | 103 |
| With all changes; means of 1 minute | 45 | 51 | 50 | 53 | 55 | | | | |

From minute 6 on, the second run stayed between 49 and 55 MiB, and it ended after 19 minutes. So flatness within 10% over 40 minutes is not shown. The first run's last
value comes from stalls, with up to 7,400 requests and connections at a time.
