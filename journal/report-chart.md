# One server-side chart for the dashboard and the report

The dashboard and the HTML report both plot latency, throughput, view changes, beacon state and faults on
one time axis, offline. This choice was made on requirements; no alternative was built or measured.

| Option | Assessment |
|---|---|
| A JavaScript chart library | Third-party code in the repository or a Node.js step in `cargo install`; and a report viewer that blocks scripts would show no chart. |
| A script for the dashboard and SVG for the report | The same logic twice. |
| SVG rendered in Rust for both (chosen) | One renderer, and a report with no script. It costs zooming; tooltips are SVG titles. |

The first version scaled one SVG with a `viewBox`. At 390 px its text was 4 px high, and a fixed margin clipped the longest
lane name. Now each row is an SVG with coordinates in percent inside a CSS grid, and only the paths are scaled.

## Where the data comes from

The first version read only the gateway's public routes: heights, and differences of its latency histogram. Trying it
under faults showed three defects. A stall was plotted where it ended. A write that failed was not counted: with 40
validators paused, 63 failed writes gave a peak of 279 ms. And a deposed leader commits no height, so it was invisible.

| Option | Assessment |
|---|---|
| More Prometheus counters | They count failures, but have no send time and no order of leaders. |
| The node's report to its supervisor | It is a latest-value channel, so a coalesced report loses events; and it is copied into every status. |
| Cumulative buckets by send time | A late receipt changes an old bucket, so both sides must keep and expire the same buckets. |
| An event log in the gateway, read with a cursor (chosen) | A read closes the open groups, so an event never changes. A late receipt is a new event with an old send time. |

The log costs a write two short locks: 0.25 to 0.27 µs in a single-threaded loop of 2 million, in a development build on a
loaded machine, or 0.5% of a core at 20,000 requests/s. Contention between HTTP threads was not measured.

In a 60 s `chaos` run of 100 validators, the committed heights proved 49 timed-out views and the gateway observed 48.
Each of the 8 slowest writes overlapped a hostile leader's turn or the lost quorum. The table calls these "meanwhile" and
not causes, because overlap is all that is known.

The quorum is computed from the supervisor's own knowledge (process states, partitions and behaviors) at each change of
state, and not inferred from a silence, which an idle network also has. A write that waits for 3 s is reported as a stall
whatever the count says.

While all gateways are down, the validators could supply the heights. That was rejected: a read forces pairing checks on a
validator, and it could be a liar. The audit gives the final count of records instead, and the supervisor reads the
gateways once more before it starts any fault.

When samples are merged for a long run, they keep the highest latency, because a mean would hide the spikes
that the plot exists to show.

With 100 validators and a million records on a loaded machine (development build, one run), the dashboard's snapshot took
5 ms and 37 kB, the latest draws 0.17 s, and a search for a key that occurs once 0.2 s.
