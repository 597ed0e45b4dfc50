# Where the time goes on many machines

## Questions that only separate machines answer

Loopback hosts count as one machine, so they open no mesh above 200 validators, pay nothing per packet, and lose no unsynced write.

| Question | Smallest fleet |
|---|---|
| Does a network that was started with `join` lose nothing, and stall under 1 s, when a machine loses power, is cut off or is replaced? | 10, and 2 for the gateway and the generator |
| Why did 1,000 validators not start on 125 machines, and where does a block's time go there? | 125 and 2 |
| What sets the p99 of 100 validators with a core each? | 100 and 2 |
| Do 20 networks share one Nomad cluster? | 100 and 1 |
