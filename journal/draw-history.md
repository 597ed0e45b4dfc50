# The history of old draws

## Problem

`repeated_draw_id` needs every id, and `bet_after_draw` needs to know whether a key has had another draw. In memory these tables either [grew](bugs/supervisor-memory-grows-with-draws.md) or [forgot](bugs/checker-forgets-old-draws.md).

## Options

| Option | Assessment |
|---|---|
| A hash table in a mapped file | Not built. Each insertion dirties a random page, whose writeback competes with the validators' `fsync`, and a disk error is a SIGBUS. |
| The ledger's `PagedMap`, or the gateway's key index | Not built. The first needs ascending keys. The second is tied to the gateway's entries and to their recovery, which this table does not need. |
| **Sorted runs that are merged by size** | Chosen. Writes are sequential, and a lookup reads one page per run, behind a Bloom filter of 2 MiB. A limit drops the oldest run. |

The files have no names, so they have no format, and no crash leaves them behind. The invariant is that a lookup returns the newest value or says that it may have lost it, which leaves a finding suspected.
`lookup_returns_the_newest_value_or_reports_its_loss` tests that with limits, an absent directory and truncated files.

A bet reads no file unless it is older than the newest scope in them. Otherwise each bet on an idle key would cost several reads.

## Measurements

The supervisor's anonymous memory in MiB, 14 s after the last of that many draws with distinct keys, on 3 shared cores, one run each:

| Draws | Before | With the files | And with at most 8,192 keys for `needless_allow_late` |
|---|---|---|---|
| 100,000 | 55 | 54 | 18 |
| 600,000 | 300 | 263 | 19 |
| 1,600,000 | 752 | 673 | 20 |

The wrong guess was that the ids and scopes were the growth. They were a tenth of it in this workload, and are all of it for a correct app. The last million draws took 18 s before and with the files, and 12 s with both changes.
