# Serving HTTP

All figures are from a 32-core machine that other builds and networks shared (load average 100 to 180). They
show orders of magnitude; small differences are noise.

## One set of read routes

Gateways and validators must return identical pages, from different storage: whole payloads in one case, shards
from peers in the other. The routes are written once over `LogSource`, with an index of 16 bytes per height that
maps positions and draws to blocks. A lying validator supplies a `ResponseEditor`, so the routes contain no
knowledge of hostility.

Pages copy each record's stored text behind its `position` and `height`. Parsing and serializing records was not
built: `data` must come back byte for byte anyway. `bench` read and checked 5,000,000 records at 1,348,000
records/s over four connections (release build, 4 validators).

A stream has no queue. Its connection pulls up to 256 KiB from the log when it can write. A broadcast channel
would need a policy for lagging readers and a second code path for the backlog. The Rust SDK followed 627,000
records/s and read 106,000 to 142,000 draws/s (`crates/sdk/examples/throughput.rs`, dev profile, 100 validators).

## Memory per waiting request

With 4,000 single-record clients, the gateway peaked at 360 MiB for 8,200 connections, and the allocator was
about 15% of its profile. The guard held a clone of the request's URI to word a possible 404. That clone shares
hyper's read buffer, so the connection needs a second buffer while the write waits for its receipt.

The guard now copies the path. In the same change, a plain hyper HTTP/1 loop replaced `axum::serve` and its
middleware layer, so the two effects were not measured apart. Three alternating runs of
`bench --validators 4 --workload single --duration 5s`, dev profile:

| | Peak PSS of the network (MiB) | Gateway cores |
|---|---|---|
| Before | 245, 276, 245 | 1.53, 1.62, 1.91 |
| After | 198, 228, 193 | 1.52, 1.41, 1.69 |

Memory fell by about a fifth. The expected CPU gain is within the noise. The rest of the profile is flat: the
allocator, socket calls, task wake-ups and the idempotency index.

## What Schemathesis found

No 500 and no undocumented response, but four routes accepted values that the document forbids. Three took a
`limit` above 2^63 - 1, although the document says `int64`; the parser now has that range. `wait` accepted more
spellings than its pattern; the pattern was removed. Most generated writes are refused, presumably because a
flat schema cannot state which draw fields go together. The schemas stay flat for the sake of code generators.

## Timeouts and the connection limit

A connection had no time limit and their count had none, so leaked sockets could take the descriptors that a node
needs for its peers and its log. hyper's header timeout also runs between requests, so one value covers both. It is
120 s and not hyper's 30 s: `reqwest` pools a connection for 90 s, and a close that races with a write leaves its
outcome unknown. Beyond the limit a connection gets a 503, since waiting in the kernel's backlog would look like a hang.

## Metrics

The text was written by hand for fear of a registry in each of 100 processes. One that is built per request from the
`prometheus` crate has no measurable cost: 159.0 MiB of PSS for the idle validators before and 158.6 after, and 160.2 and
159.7 once each had been scraped. `prometheus-client` writes only OpenMetrics, which would have changed the format.
