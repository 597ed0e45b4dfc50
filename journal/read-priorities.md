# Reads on a busy core

## Problem

On one core with three gateways, writes kept their rate while a stream fell ever further behind. The original reproducer passed on a faster host, where the core
was only 88% busy. With two busy loops on that core it failed every time, so `test_busy_core_starves_gateway_streams` has those.

## Steps

The guess was the priority: a read thread had a weight of 137, against 4,500 for the followers. That was only one of five causes. These are single runs at 20,000 records/s,
which overloads the half of a core that the network gets: writes took 2 to 7 s. Each row includes those above it.

| Step | Longest delay of an event (s) | Shard requests per fetched block |
|---|---|---|
| Before | 18 | |
| Reads of the log's tail run at the priority of writes | 22, 24 | 600 |
| Validators serve the shards of blocks that they have not committed | 11 | 205 |
| A fetch's timeout follows the producer's base timeout (unoptimized build) | 10, 10 | 62 |
| The tail is fetched once, and a stream sends its events before it waits for a fetch | 8 | 135 |

- A validator defers its commits, so each fetch of a new block first cost it a pairing check. Those have a budget, beyond which it answered with nothing, and the gateway
  asked all 100 again after 10 ms. The reader verifies each shard against a committed header anyway.
- After 120 ms the fetcher asked every other validator, although all were equally late. I rejected a timeout from the shards' own latency, which delayed validators could raise.
- The gateway's copy and its readers fetched and verified the same blocks.
- A stream that was one block behind held back up to 8 KiB, which was 117 events.

At 10,000 records/s, where writes take 0.9 s, the longest delay fell from 14.5 to 2.1 s, and that of a draw's outcome from 0.9 to 0.07 s. The test uses this rate. At 20,000
the gateway lacks the CPU time to verify the others' batches. Fetching them from their writer would save the validators' part, and was not built.

## Which reads get the priority

| Option | Verdict |
|---|---|
| All, with a weight that follows the cores | An app that reads the whole log would take about a third of a lone core from the writes. |
| All, until they have used a share of the time | One scan would use up the followers' share. |
| **The last 131,072 records, on one thread per four cores** | Chosen. A stream that has reached them keeps the priority, so a burst of commits cannot demote it. |

Only the last was built. With one gateway on one core, 100 filtered streams and one unfiltered one, that one lagged by at most 2,983 to 7,106 records, against 9,081 to 13,104.
The writes' p99 was 530, 690 and 1,101 ms against 913, 500 and 477, and 417 to 831 without streams, so the noise hides any effect.

## Requests that wait for draws

With 1,000 new requests a second, about 6,000 waited. Each woke at every commit, and loaded its batch again at the end.

| 3 cores of a shared machine, single runs | The gateway's HTTP threads (cores) | Write p99 (ms) |
|---|---|---|
| Before | 1.13 | 356 |
| Wake only at blocks with a beacon entry, and keep the record | 0.40, 0.42 | 345, 283 |

The p99 stayed, because a round is published several blocks after its commit. In each of them all requests woke, at about 20 µs each and ahead of the receipts.
Now one task checks them, and wakes each once, in groups of 32. On 4 cores of a quiet machine the gateway then took 0.41 to 0.45 cores instead of 0.74 to 0.86. The writes' p50
fell from 66 to 62 ms, which it also is without them. Their p99 was 110, 288 and 155 ms against 142, 125 and 214, which shows nothing.

2,000 filtered streams add about 0.1 cores and 50 MiB, and pages of 100 old records take 1.2 ms. Neither changed.
