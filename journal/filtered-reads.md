# Filtered reads

The goal: 200 records of one key out of 12,000,000 in 100 ms, for at most 5% of the gateway's write path.
Measured with 10 validators on 4 virtual cores. The 200 records are in 200 different batches, the worst case.

## Options

| Option | Verdict |
|---|---|
| A stored index from key to positions | A new format, with its own damage and foreign-file cases. The time would be the same: it is in decompression. |
| An index built at the first filtered read | Free until then, but that read takes 3 s. |
| **One Bloom filter per batch, in memory** | Chosen. Scanning the filters of the whole log takes 1 to 2 ms. |
| Payloads of many small frames | The only way below the time to decompress each batch. Not built: it changes the payload format and the ratio. |

## Steps

| Step | Batches of about 1.2 MB (peak load) | Batches of 300 kB (20,000 records/s) | The index's share of the gateway's CPU at peak load |
|---|---|---|---|
| Filters built from the log in the background; one batch at a time | 350 to 515 ms, on a loaded machine | | 7% |
| Six batches at a time | 220 to 470 ms | 55 to 65 ms; 130 for the first read | 8% |
| The batch is searched with `memmem`, and filters are built while sealing | 215 to 255 ms | Not repeated | 0.4% in the background. The part in sealing was not isolated. |

I expected the parallel loads to divide the time by four. A profile showed 30% of it in looking at the start of every
record, on the one task that assembles the page. What remains is zstd. So the goal holds for the batches of 20,000 records/s, and
is missed for a log that was written at the peak rate.

After a restart, the filters of 12,000,000 records take about 3 s to rebuild, and a read meanwhile scans.
