# `key_prefix` and `order=desc`

## The problem

A service wants all records of one table, whose keys share a prefix, and the newest record of a key. Without these parameters it reads the log from its start.

## The prefix and the index

A gateway's index is one Bloom filter per batch, and a Bloom filter answers only for whole values.

| Option | Verdict |
|---|---|
| No index: skip no batch | Correct, and what a prefix without a separator gets. The cost grows with the log. |
| Every prefix of each key | A key of 30 bytes would add 30 hashes on the write path, and make the filters up to 30 times larger. Not built. |
| The lowest and highest key of each batch | A batch of live traffic has keys of all tables, so its range excludes nothing. Not built. |
| **The prefixes up to each of the first three separators, `/` or `:`** | Chosen. It adds at most three hashes per record. The cost on the write path was not measured by itself. |

## Descending pages

The indexes of labels and of draws, and the shared scans, all move forwards. A second set of searches that move backwards would have doubled them.
Instead, a descending page lists the candidate batches in a window that ends at its position, reads them in reverse, and doubles the window. That searches the index
at most twice as far as needed, and loads only a few batches ahead.

`from` is inclusive, as in ascending order. No position is below 0, so the last page has no `next_position`; an empty page could not be requested. An exclusive
`from` would have kept the rule "read until a page is empty", but `from=P` would then mean two things.

The SDKs ask for 10,000 entries per ascending page. A descending read is usually for one record, so its limit starts at 10 and grows tenfold.

## Times

A release build, 4 validators and a Python client on 2 cores of a loaded machine. Batches have 1,000 records. Each figure is the median of five requests, with the client's JSON parsing.

| Query | 1,000 records | 1,000,000 records |
|---|---|---|
| `order=desc&limit=1` | 0.8 ms | 0.8 ms |
| `order=desc`, and the ascending page of 1,000 | 3.6 and 2.7 ms | 3.5 and 3.5 ms |
| `order=desc&key=` of only the oldest record | 1.1 ms | 3.7 ms |
| `key_prefix=table/77/`: 200 records in 200 batches | 0.7 ms (1 record) | 20 ms |
| `key_prefix=lobby/`, 200 in 200 batches, ascending and descending | 1.0 and 0.6 ms (1 record) | 17 and 30 ms |
| `key_prefix=old/` and `key_prefix=old`, one record | 1.0 and 0.7 ms | 5.3 and 21 ms |
| The Python SDK's newest record | 0.7 ms | 2.0 ms |
| The whole log through the Python SDK, descending and ascending (one run) | 4.2 and 3.5 ms | 3.7 and 3.7 s |
| A validator, the oldest record's key, descending and then ascending (one run) | 6.1 and 7.6 ms | 1,627 and 282 ms |

The validator was the worst gap: it fetched one batch at a time. A descending page now overlaps up to six loads. That change was not timed.
