# How `bench` generates and checks load

Figures are from a 32-core machine that other builds and networks shared (load average 100 to 180).

## Checking 12,000,000 receipts in little memory

| Option | Memory per record | Verdict |
|---|---|---|
| Keep each request until the log is read | its size, about 280 bytes | 3.4 GB for 10 minutes; not built |
| Keep a hash per position | 8 bytes | 480 MB per minute at 1,000,000 records/s; not built |
| Follow the log during the load | none | Adds a reader to the load that is measured; not built |
| A bitmap and a sum of hashes per 16,384 positions | 1 bit | Chosen |

Each receipt adds a hash of (position, height, record) to its range's sum, and reading the log subtracts it. The
bitmap finds overlapping receipts, and records that no receipt names. The cost is that a mismatch names a range
of positions, not one record.

## Clients are not connections

A pool of 4,000 connections cannot offer 20,000 single records/s once the mean latency is above 200 ms: the load
would turn closed-loop exactly when the network is slow. A client whose earlier request is still in flight
therefore sends on another connection.

At first each client had its own pool. Every pool keeps its own peak of connections, so the gateway had 8,200 open
at a p50 of 376 ms, and a slower run exhausted a limit of 20,000 descriptors. Now each client has one connection,
and busy clients share one overflow pool.

The generator bounds the requests in flight by its descriptor limit, and by 1 GiB. Requests beyond that leave
late, and their latency still runs from the scheduled time.

## The generator's own cost

| Load, 4 validators, release build | Generator cores |
|---|---|
| 5,000,000 records scheduled at 1,000,000/s in batches of 1,000; saved at 672,000/s | 0.83 |
| 20,000 single records/s from 4,000 clients, with a pool each | 1.54 to 1.59 |
| 5,000 draws/s, each outcome recomputed | 0.10 |

Records are formatted straight into the request body, inside the request's task. Single records cost far more,
because each is an HTTP request; `--cores` keeps that cost off the network's CPUs.

## Draws during an outage

A draw names the first round that is due in at least 2 s. If its request is retried for longer than that, the
gateway refuses it with 422. `bench` then sends a fresh request with a later round, as an app would, and keeps the
original scheduled time. Draws are awaited in round order, so after an outage, when rounds commit newest first,
their latency is slightly overstated.

On demand that rule gave a gap of 1 s in every 3 s, which was first blamed on consensus: the clock's round closed after its 2 s of grace, and
each draw got 422 until the clock moved on. A receipt now advances the round, and a 422 costs one shared request for the status. A request
for the status before each draw would double the requests. At 2,000 draws/s on a busy machine, the longest gap fell from 1,012 to 129 ms with 4
validators, and from 1,077 to 246 ms with 31.

## Timeouts on a thread that is behind

With `--request-timeout 1s`, two runs of two on a busy machine got no receipt after a 12 s outage of the quorum. The gateway was the suspect, but it
answered the retries within 2 ms, and `curl` got a receipt in 30 ms. The generator's thread had 12,700 requests in flight and 0.37 cores, so one pass over
them took about the timeout. An attempt needs three passes, to connect, send and read, and each timed out with its answer unread. The timeout now applies
to the connection and to the exchange separately, and a result that has arrived takes precedence over it. Both runs then saved every record.

## Defects found by reading the code

The latency accounting held. These flattered another figure, or could not fail:

| Gap | Change |
|---|---|
| A killed node kept its last CPU sample, up to 2 s old, and one that lived between two samples was never seen | The total includes the supervisor's reaped children |
| `cores` was averaged up to the last receipt, so one receipt that is 15 s late would take a fifth off a 60 s run | It ends with the schedule |
| An unreadable `/proc` gave 0 cores and 0 MiB | An error |
| The audit ran on the generator's cores, of which there may be 28 | It runs on `--cores` |
| `--cores` did not pin a running network | Refused unless the network is within them |
| Receipts were compared with the gateway's log and the audit read the validators', with nothing between the two | The audited log must reach the last receipt |
| A node that exited before or after the load passed | The whole run counts |
| A run shorter than a fault's `at` did not say that it never met the fault | Reported |

## A lean generator

With 4,000 clients the generator took 2.2 to 2.9 cores and reported its own delay as the network's. A profile of `mixed` had a
quarter of its time in waking threads, and most of the rest in `reqwest`: a URL parsed per request, and several tasks and
dozens of allocations. Each thread now has its own runtime and share of the schedule, and a request is one write and one read,
parsed with `httparse`. The two changes were not measured apart.

| Generator cores, 100 validators, quiet machine | Before | After |
|---|---|---|
| `mixed` | 0.34 | 0.13 to 0.17 |
| `single` | 2.17 to 2.76 | 0.80 to 0.87 |

After an overloaded `single` run, the next networks on that machine failed to start for about a minute. I took that for ports in
`TIME_WAIT`, and it did not recur once connections closed with a reset. Requests in flight are also limited to 12,000,
below the half of the ephemeral ports after which Linux's `connect` becomes slow; that limit's own effect was not measured.

## Connections within the even ports

That limit was wrong in two ways. The 4,000 clients' idle connections came on top of it, and a host may have a smaller range. With
16,384 ephemeral ports, an outage of 8 s left 14,545 connections open for good, far beyond the 8,192 even ports.

The limit is now on connections, and comes from the host's range. A request at the limit takes an idle client's connection, and
spare ones close after 10 s. The same outage peaks at 7,391 descriptors. That would be too few for 50,000 requests/s or for a retry
storm, so such a load uses several loopback addresses, each with its own ports.

## Distance from the floor

In a profile of `mixed` at 20,000 records/s, 64% was in the kernel. These were the avoidable parts; the shares are from profiles
before and after, since each change alone is below the noise between runs.

| Change | Share of the generator before | After |
|---|---|---|
| The PSS of 106 processes is read every 30 s instead of every 2 s. In between, `statm` gives the private memory. | 11% | 3% |
| `itoa` and a table of digits instead of `write!`, and an alias table instead of `pow` for Zipf's distribution | about 9% | about 6%, of a smaller total |
| A page of draws has the length of one round's draws, instead of 5,000 | Not measured | |

The first and the last also cost the network. A PSS reading holds the process's memory lock. After a beacon outage of 30 s, each of
ten rounds made the gateway decompress up to 25 s of the log, exactly when the outage's effect was being measured.

| Generator cores, three alternating runs, on its own cores | `1806a26` | After |
|---|---|---|
| `mixed` | 0.16, 0.15, 0.16 | 0.13, 0.12, 0.11 |
| `single` | 0.87, 0.87, 0.87 | 0.77, 0.82, 0.72 |

On a second machine, `mixed` took 0.094 to 0.098 cores, and 0.075 to 0.082 when it shared one core with the network. A generator in C
with the same request rate and bytes, constant text and no checks took 0.08 and 0.06 to 0.07. The rest is 1,380 writes to loopback and about as many
wake-ups a second, which only different traffic would avoid.

I expected the wake-ups for responses to matter, and let the thread sleep until its next send time when that was within 3 ms. `mixed` took 0.084 to
0.102 cores, and 0.073 to 0.077 on a shared core: no gain. `single` fell from 0.71 to 0.58 in one run, but the gateway also fell from 0.98 to 0.87,
because it no longer woke its client. That would flatter the figure that the workload exists to measure, so the change was dropped.

## Attributing timeout certificates

| Source | Why not |
|---|---|
| The attempts of the committed blocks | Misses a view change after an epoch's last block, and has no times to compare with the faults. |
| The gateway's timeline of leaders | A gateway can skip a view. |
| A counter per validator | A validator does not know which leaders are under a fault, and a restart resets it. |
| **Each validator's list of the views that it left by a certificate** | Chosen. `bench` takes their union, and computes the leaders from the schedule. |
