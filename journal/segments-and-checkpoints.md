# Segments and checkpoints

## The problem

Everything that a node did after a start or a loss grew with its log. A validator replayed 20,000 heights in 0.13 s, so a resume of 100 validators cost about 80 s of CPU time per hour of history, and the
launch's check of the logs read them all once more. A wiped validator fetched the whole chain before it could vote. The gateway read every idempotency key, 7.6 s for 36 million. And since each log was one file, nothing could be removed
from it. [Long runs](long-runs.md) had rejected a checkpoint because it gives up the check of every frame at a start.

## The decision

**At every instant, `chain.log` and the segments that it lists hold every fsynced record.** One rename changes that list. Nothing else in the directory has a meaning, so there is no recovery procedure: a start deletes what is not listed.

| Option for sealing | Why it was rejected or chosen |
|---|---|
| Rename `chain.log` to a numbered name and append a table, as first planned | It copies nothing. But a file then holds parts of heights, since blocks are committed up to an epoch after they are stored, and repaired shards of old heights land in later files. Removing shards or compacting would have needed a second format and a second mechanism. |
| **Copy the committed heights to segment files, and write a new active file** | Chosen. Each byte is written twice, in the background. Sealing is also the compaction and the migration of old logs, shards are removed by deleting one file, and a node that restores history writes the same files. |
| An embedded key-value store | Not tried. A vote is one direct write and one `fdatasync` today, and a store's own compaction could not be staggered across 100 processes. |

| Option for computing a checkpoint | Why it was rejected or chosen |
|---|---|
| Encode the replica's state when it passes the boundary | All validators would do that in the same block, on the voting thread, and a commit passes many heights at once. |
| Keep the ledger's pages in a durable file, and store only their locations | A checkpoint would be a thirtieth of the size, but that file would need its own fsyncs and its own place in the invariant. It is the next step if on-demand rounds make checkpoints large. |
| **Apply the sealed blocks to the previous checkpoint** | Chosen. The sealer reads those blocks anyway, and needs nothing from the node but its log. |

Only the latest checkpoint is kept. One per segment would be quadratic, because each has the whole beacon ledger: the rule against repeated rounds needs all of it.

Segment ends depend only on the chain: each multiple of 2,048 heights, or a size. The plan had 8,192 heights, whose replay alone takes 5 s of CPU time on 100 validators. The size restarts at each multiple, so nodes that have used different settings agree again.

## Keeping the seal off the vote's path

With 33 silent validators every honest vote is needed, so a follower that holds its log's lock through two fsyncs would stall the chain, 100 times per segment. The sealer therefore copies the frames that were appended meanwhile and
fsyncs without the lock. It then takes the lock only to see that nothing is new, and to rename. After eight lost races it copies under the lock. The directory is fsynced afterwards; a vote that comes first does that itself.

Validators take turns by time and not by height. With offsets in heights, a stalled chain would leave half of them at an older checkpoint for good, when a wiped validator may need all `f + 1` honest ones to agree.

## Joining

The plan had validators sign their checkpoints. The connections are authenticated, and no node passes a checkpoint's proof on, so a reply is enough. An id has one hash per MiB, so that each part is verified alone and a hostile source costs one
request and not the transfer. Old blocks come newest first, where each reply is checked against a known hash with no pairing.

Three things were wrong at first:

- **Two ids per validator were too few.** With segments of ten blocks, each rotation sealed several, so no `f + 1` validators had the same checkpoint, and one of three wiped validators fell back to genesis. Validators now state the last 16 segment ends.
- **A validator with committed height 0 is not empty.** The first rule let it join, and the checkpoint replaced its uncommitted blocks, which carry its lock. The simulator found that at once, in 12 of 1,000 seeds (`locked at rank 0.0.13, restarted with a lock of rank 0.0.7`). The log now refuses a checkpoint below any stored block.
- **A peer's claim must not make a node drop its log.** The first sketch let a lagging node join when `f + 1` peers lacked its next block. But `f` hostile validators and one that has just joined satisfy that. Only the supervisor's retention floor now does.

## The idempotency index

Its filters were already on disk, in unnamed files. They now have names, with a summary of the full segments. Neither is fsynced: the next checkpoint entry continues the summary's checksum, and that checksum seeds each row of the filters. Any mismatch or failed lookup
removes the summary, and the next open reads the whole file as before.

## Tests

`a_crash_or_power_loss_at_any_step_loses_no_fsynced_record` interleaves votes, repairs, seals, restores and removals. At each fsync, rename and removal it saves an image in which every name and sector is either current or as at its last fsync, and opens it.
Of nine mutants, each without one fsync or without the check for new frames, it caught eight. The ninth wrote a repair's slot before the fsync of its body, which about one image in 25 shows; with six images per such fsync it is caught too.

## Measurements

All are from release builds, with 100 validators on 2 cores of a machine whose load average was near 150. The directories were on tmpfs unless stated, so each start had a warm cache. No run lasted an hour.

`bench --scenario hostile --seed 1 --workload game --rate 10000` of the earlier build wrote two directories, in 70 s and 700 s. Each was then resumed idle by that build, and by this one after its migration.

| | 1,260 heights, 0.7 million records | | 12,200 heights, 7 million records | | Goal |
|---|---|---|---|---|---|
| | Before | After | Before | After | |
| `up` until the first receipt | 3.5, 3.0 s | 3.1, 2.7, 2.9 s | 11.1, 11.2 s | 4.2, 3.2, 2.9 s | 3 s: about met |
| The start that migrates | | 5.0 s | | 11.6 s | |
| A wiped validator until it may vote | 9.6 s | 12.5 s | 16.7 s | 15.2 s | 10 s: missed while idle |
| A wiped gateway until a receipt | 3.7 s | 3.3 s | 26.0 s | 29.6 s | 5 s: missed |

Of a resume, 1.7 to 2.3 s are the wait for the gateway's fence, which does not depend on the log.

The wiped validator had joined and caught up after 0.17 s on the long log. The rest is its abstention for up to two epochs, which safety needs, and an idle leader proposes at a third of the usual rate. Under `game` at 20,000 records/s with 33 hostile validators,
three wiped ones voted after 4.9, 6.3 and 7.5 s, so the goal is met under load.

The wiped gateway had all blocks after 0.5 s, and then fetched and verified the payloads. A checkpoint cannot spare it that: any earlier request may have a new one's key, and validators never see keys. Accepting only writes without a key early was not built, because every SDK sends one.
A filter of the keys in each batch header would do it, but changes the chain's format and costs each validator about two bytes per key. A second gateway avoids the wait.

| Disk | Active file | Sealed | Goal |
|---|---|---|---|
| A block of `mixed` in one validator, without its shard | 437 bytes, and 190 of voting state | 282 bytes | |
| A record of `mixed`, in all nodes, at 17.6 blocks/s | 387 bytes | 357 bytes | 350: missed |
| An idle network, at 3.2 blocks/s | 13.8 GB a day | 5.0 GB a day | 4 GB: missed |

I had expected compaction to give most of the way from 500 bytes. But that figure is from 33 blocks/s on four cores, and sealing saves only about 330 bytes per block and validator: at that rate a record takes an estimated 400 bytes.
Five copies of the compressed record are 300 of the 357 bytes. Merkle paths (20) and the gateway's shard trees (6) cannot be compressed, and what remains of a block (25) is mostly hashes and signatures. Less needs fewer blocks, or a higher `data_shards`.
An idle block takes 129 bytes. Leaving out its parent's hash, which can be recomputed, would give about 4.1 GB a day, but every read of a page would then hash its blocks. That was not built.

**The cost of sealing** was measured where it is highest: with 33 silent validators, on a disk that others used too, at 20,000 records/s.

| Case | p99 |
|---|---|
| No seal in 30 s, three runs | 255, 234, 249 ms |
| Segments of 64 MiB, so eight times the seals, alternating with those | 278, 355, 807 ms |
| The same pair on tmpfs | 601 ms without seals, 262 ms with them |
| The default size: the three windows of 10 s with seals, and the ten without | 381 to 470 ms; 233 to 381 ms |

The noise is as large as the effect, but on the disk sealing probably adds a quarter to the p99 while it lasts. Validators polled in step, so three or four sealed at the same instant; their polls are now random, and that was not measured.

`chaos` at 10,000 records/s with segments of 32 MiB had a p99 of 297 ms, against 325 ms before; in a longer run all 40 wiped validators joined from a checkpoint. With `--readers` as well, the two cores are saturated, and small segments tip that over: 391 ms at the default size,
at which 45 s seal nothing, and 2.3 and 4.2 s with them. That longer run of 120 s fell to 3 blocks/s and a p99 of 7.8 s, and still passed its audit. In a profile, sealing at 16 times its usual rate had 3.7% of the samples, and zstd for reads of sealed blocks about 2%, besides their allocations.

## Review

A reviewer who had not written the code read it, `retain` and the directory of `join` for losses and wrong answers. Sealing, joins, the scrub and the index's summary had none. Four were at the edges, and each has a test that failed before its fix:

| Loss or wrong answer | Cause | Fix |
|---|---|---|
| With `retain`, a key was saved twice. | The attempt waited in a paused gateway until its key had expired. `Wildgate-Retry-Age` states the age at the client only. | Each keyed write has a deadline from its arrival, which the lease's holder checks after its lookup. A check at the arrival alone would miss the wait for the lease and in a forward. |
| A network without `retain` removed records. | Its backup was restored over a copy with `retain`, and had no `retention/index.json` to replace that copy's. | The index names its copy, and a launch refuses another's floors. |
| `join` deleted a persistent machine's logs. | Without `history.json`, the machine counted as one that had never run. | Its descriptor also shows a launch. |
| `join` deleted a network that `up` had created. | A `join.json` had outlasted its temporary network. | The file counts only if it names the stored network. |

The last three have one cause: a file that permits a removal was trusted without a check of whom it describes.

Seven validators and two gateways then ran under keyed writes, retries of old keys, reads, audits, exports and snapshots, with a fault every 2 to 3 s: wipes, rollbacks, kills of all processes, a flipped bit in a checkpoint,
in the frame after it or in a segment, and truncated or deleted segment files. That was 2 minutes with segments of 128 KiB, 2.5 with `retain`, and 30 s each on a stopped and on a killed directory of 0.4.0 with 2,300 heights,
whose first three starts were killed too. No answer was wrong, and no audit failed. The crash test caught each of four mutations: no fsync of the directory before the rename or at the next vote, a switch without the last frames,
and a repair that is dropped during a seal. Ten times 4 s of a full tmpfs, between wipes, failed 73 seals and lost no record.

`precedes_first_launch` holds: a validator that skips its query has a supervisor from before the first plan, and had no confirmation reported to it. It can lag like any validator that was paused just after its start.

## What remains

- A read of one sealed block decompresses and decodes its page of 32. Random lookups in a long log pay that at any segment size.
- After a start, a gateway builds its filters of `key` and `kind` and looks for pending draws in the whole log. That runs in the background and delays no receipt, but it is linear.
- The repair of a wiped validator is still linear in the log that is kept.
- A migration needs room for a second copy of the logs. Without it, the logs stay as they are.
