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

## What a second reading found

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
