# Shared scans for filtered reads

Figures are from 8-core virtual machines, with the network on 4 cores and the clients on the others.

## Problem

3,000 streams, each with the `key` of one table, followed 20,000 records/s. After a disconnection of 5 s they fell further
behind, to 12 s after half a minute, while the gateway used 2.6 to 2.9 cores. Even before the disconnection it used 1.8 to 2.1.

Every stream worked alone. At each commit it woke, searched the log's blocks for its position, and searched the whole batch's
text for its key. Behind the cache of 8 MiB it also decompressed a batch for about one event.

## Options

| Option | Verdict |
|---|---|
| A larger cache with shared loads | Moves the limit: a gap of a minute is 340 MB. The cache now shares loads, but has only 12 MiB. |
| A stored index from key to positions | Each event would still cost a decompression. Not built. |
| One cyclic pass that all scans join | The least work, but a page waits for a whole pass, which takes minutes on a validator. Not built. |
| Each scan leaves the pass with its first chunk | Busy keys advance one batch per pass and rare ones thousands, so the scans spread out and share nothing. Not built. |
| **Lowest position first, with a fair step; streams stay and push their chunks** | Chosen. |

Taking the lowest position makes a lagging scan reach the others, after which they move together. Every eighth step takes the
position that has waited longest. A stream whose client has two unread chunks leaves and rejoins, so it has no growing queue.
Scans near the end of the log have their own task.

Unfiltered reads stay separate, because their output costs as much as the decompression. 40 of them caught up from 5 s behind in
1.1 s before, and in 1.0 s now.

## Steps

| Step | Measured |
|---|---|
| The shared scan, the shared cache, and a table of each batch's labels | The case recovers within one window of 4 s. Gateway cores while following: from 1.8-2.1 to 0.65-0.75. After a gap of 60 s, only 42,000 events/s. |
| An index lookup stops at a page of filters, and 16 decoded pages are cached | Each event had decoded a page of 64 kB. Streams that were disconnected for 60 s are current after 4.4 s, measured with the next step. |

I had not measured single pages, and they had become 2.5 times slower. The next table is for 6,000,000 records written at
400,000/s, with 10 validators; a page has 200 records in as many batches. Each range covers one to seven runs.

| Step | One page (ms) | 100 pages at once (s) | 3,000 new streams from position 0 (s) | Slowest of 20 first pages after a restart (s) |
|---|---|---|---|---|
| `1806a26` | 104-184 | 9.7-13.5 | 0.8-1.3 | 2.2-4.2 |
| The steps above | 308-621 | 5.9-7.5 | 2.2-2.7 | 3.1-4.3 |
| No yield after each step; a fair step every 8 instead of 2 | 132-179 | 5.2 | 2.2-2.3 | 3.2-3.6 |
| The read-ahead builds the label table | 132-149 | 4.0 | 1.8 | 3.0 |
| The read-ahead is chosen anew in each step; a hash table instead of a sorted one | 146-244 | 1.0-1.2 | 1.2-1.4 | 0.34-0.38 |
| 8 parallel loads instead of 6; not kept | 124-218 | 1.0 | 1.4-1.6 | 0.34-0.37 |

- Tokio runs the task that a worker spawned last on that worker. With a yield after each step, every read-ahead ran on the scanner's
  thread.
- I took the remaining 5 s for the label tables. A profile had 90% of the samples on one thread. The read-ahead had filled up with the first
  scan's distant batches, and was always extended from its far end, so it never held the next batch.
- After a restart the index is incomplete, so a page ends after 256 batches and is short, in both versions.
- One page is still slower than before: 146 to 244 ms against 140 to 152 in alternating runs. I did not find the cause. With the
  batches of 20,000 records/s it is 21 to 23 ms against 19 to 29.

## Result

`scripts/measure gateway-stream-catch-up`, with `hostile` and Zipf-distributed keys. The first two rows are alternating runs.

| | Under 0.5 s behind after (s) | p99 of the lag in the last 10 s (ms) |
|---|---|---|
| `1806a26` | 17, and twice not within the 25 s of load | 2,274, 10,125, 10,099 |
| With the label tables in the read-ahead | 1.4, 1.4, 1.1 | 18, 27, 16 |
| With all steps | 0.9, 1.2, 1.2 | 30, 18, 24 |

The writes' p99 was 380 and 497 ms in two of those runs, against 120 ms before. The pacemaker had changed too, and runs without streams
had such outliers. In the runs with windows of 2 s, the window of the catch-up had a p99 of 77 to 117 ms, and the others 70 to 307.

300 streams of one `kind` with 2% of the records never caught up from 5 s behind, at 2.65 cores. They now take 1.0 s and 0.7 cores.
40 streams of a `kind` with 97% of the records take 1.75 s instead of 1.3, because one thread renders them. Both are single runs.

Two thirds of the gateway's CPU time with 3,000 current streams is in the HTTP threads, which make one write per event.
