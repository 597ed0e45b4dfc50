# What fills a leader of 1,000 validators

## Questions that only separate machines answer

The simulator has no handshakes, no kernel and no supervisor, and on loopback a packet costs a tenth of what it does between machines.

| Question | Smallest fleet |
|---|---|
| Which functions and which messages fill a new leader's core, and what fills the controller's during `wildgate fault`? | 125, and 2 for the gateway and the generator |
| Do the changes below depose fewer honest leaders, and shorten the failed turns? | The same, with both builds alternately |
| Above 256 machines, these tunnels delay the first packet after 30 s without one. Does that slow the gateway's probes and handovers, and how long does `wildgate fault` take where it took 1.5 to 3.8 s? | 300 and 2 |
| Does the p99 meet 1 s, and does `wildgate fault` take under 1 s, on 500 machines? | 500 and 2 |
| Once 125 machines have shown a gain: does the p99 meet 1.5 s on 1,000 machines, with all records saved? | 998 and 2 |
