# The trace's cost under game traffic

## Problem

With `bench --workload game` (20,000 records/s in 1,500 requests/s, a quarter of them draws) and a beacon outage of 30 s, the supervisor reached 369 MiB. A pending draw took about 1.5 KB: a copy of its request,
an entry in a B-tree, and a scope with two more trees. The supervisor also checked each drain at the priority of the gateway, on the core that orders the log.

## Changes

| Change | Effect |
|---|---|
| The draws of one write and round share one state and stay encoded, until a bet, a draw or a read concerns one of them | In a replay of the trace, the live heap peaks at 66 MB. It was 185 MB while two thirds of the draws were not packed. |
| Text for 500 records a second, where 1,000 writes had up to 16 texts each | 1.4 MB/s of trace instead of 2.2 |
| Draws with text are packed too beyond 8,192 draws, and the supervisor has one heap arena; not measured apart | A peak of 79 MiB instead of 113 |
| The gateway cuts a draw's fields from its canonical text, and reads a round's timing once per write | No second JSON parse of each draw |
| The store copies an entry, and the heuristics for recurring records are gone; not measured apart | Most of the gain with single records |
| The checker runs at a follower's priority for drains of 32 KiB to 2 MiB | It preempts no gateway and no leader. A larger drain is a backlog, and runs at the normal priority, since a full buffer would make the run inconclusive. |

A pack is unpacked into ordinary draws, so the rules exist once. Every scripted test of the checker runs with and without packing, and compares the findings.

## Figures

Release builds with 4 validators on one core, and the data directory in memory. Other cores of the machine were compiling, which made the same build vary by a third. Each figure is one run.

| Supervisor | Before | After |
|---|---|---|
| `--workload game --readers`, with the outage: cores | 0.070 | 0.042, 0.048 |
| Its peak memory (MiB) | 369 | 79 |
| `--workload single --rate 15000`: cores | 0.064, 0.069 | 0.050 |
| Its peak memory (MiB) | 41, 42 | 30 |

With the game workload, about 0.012 of those cores are the supervisor's main thread, which does no work for the trace. Functions of the recording have about 2% of the gateway's samples, apart from its clock reads and allocations.

## Distance to the floor

**The goal of 0.06 cores at 50,000 requests/s is still missed, by a factor of about 2.5.** A request costs about 3 µs. The profile is flat: the three largest entries are cache misses in the tables of open requests and writes, with 19% together.
The game trace replays in 0.012 cores when the checker has a core to itself, and takes about 0.03 beside the network, whose processes evict its tables between two drains.

What remains in memory is about 150 bytes for each pending draw, and 34 bytes for each draw of the run, for `repeated_draw_id` and for bets that are recorded late.

## Not built

| Option | Why not |
|---|---|
| Join a request with its response before decoding, and skip the tables for a plain write | It could halve the cost of single records, but is a second path through the attempts, the storms and the draws. |
| Read a pending draw back from `logs/trace` | Findings would depend on `trace_limit`, and the checker would have IO. |
| Compress the store | Under load it reaches `trace_limit` within a minute anyway, so the data directory has those 64 MiB until the network stops. A lower limit removes them. |
