# One floor for `retain`

## Problem

[The first design](retention.md) removed the shards first, because they are four fifths of the log. An older record then lived on one gateway's disk. The supervisor, each gateway, the audit and
the restore each decided what was gone, and a read error counted as a removal. Testers found 23 bugs with `retain`, and about half came from that. One wipe, two plain crashes or one bit lost records while the size had room.

## Decision

**Invariant: every node serves every height above one floor, and can repair it. Only the supervisor moves the floor, after an audit, and only for the size of the network's lasting files.**
Anything else gets the conservative answer: 503, a refused launch, or a directory that is too large and says why.

| Question | Options | Choice |
|---|---|---|
| The long history | Repair between gateways; a second copy of all payloads; one floor | One floor. The others keep two kinds of record, and each reader would still have to know which it has. |
| The records that 0.5.0 left without shards | Encode their shards again; leave them in the gateways' logs; an archive | An archive. New shards would multiply their size, so the first launch would remove most of them. In the gateways' logs, a wipe would still lose them, and gateway 2 could not serve them. |
| Damage in `retention/` | Refuse; rebuild from the logs; two copies | Two copies with checksums, and a refusal if both are bad. A log has no checkpoint at the floor, and none has the audit's totals. |
| An intact index of another time or network | Compare ids; compare heights; compare the chain | Some log must have the block whose parent is the floor's hash. That one check also finds a lost index, and a changed digit in one without a checksum. |
| Temporary sizes | Measure twice with a delay; count what lasts | Count what lasts. One descriptor gives the size of `chain.log` and its sealed height, so a height never counts twice, whenever the rename happens. |
| Other programs' files | Count them; report them | Report them. A backup that is copied into the directory must not delete history. |

The rejected options were reasoned about, and not built.

## Wrong guesses

- The first plan left the records of 0.5.0 in the gateways' logs, with 503 after a wipe. That kept the worst bug for every upgraded network, so the archive replaced it.
- The upgrade first started the log after the last lost *record*. Batches without records also have payloads, and a snapshot then skipped a whole prefix for a lost one. It now starts after the last lost payload.
- The archive first identified a payload by its height alone, and so [served those of another history](bugs/second-upgrade-serves-abandoned-history.md).
- The ages first stayed in `index.json`. A write of them at a stop could race with a removal and restore the former floor, whose files were already gone.

## Cost

Each run had 100 validators and `retain = "400MB"`, on tmpfs. Both builds ran at the same time on the same 4 cores, once.

| Load | Records held by 0.5.0 | With one floor |
|---|---|---|
| `bench --workload game --rate 10000` for 7 minutes, `retry_window = "5s"` | 438,000 to 565,000, in 282 to 305 MiB | 206,000 to 262,000, in 247 to 275 MiB |
| 4,500 incompressible records of 96 KiB, `retry_window = "1s"` | 1,516 to 1,680 | 473 to 511 |

The p99 of the first load was 70 ms before and 72 ms afterwards, with 1.28 cores in both. The guess had been a fifth of the history. But 0.5.0 also kept shards for the retry window and the last segments, and blocks on all validators.

`bench --scenario chaos --workload game --retain 6GB --duration 28m` passed on 4 cores and tmpfs: 33.6 million records, 517 faults, 75 removals, and no excess in the supervisor's log. The directory had 4,790 MiB of 5,722.
Test suites shared those cores for most of the run, so its p99 was 385 ms. A second run of 30 minutes, at 5e9d513f, passed with 36 million records in at most 4.6 GB.
It had a p99 of 111 ms and a peak of 477 MiB, against the 98 ms and 417 MiB of 0.5.0.

## What stays

- The final audit cannot read removed history again. It is audited before its removal, and the checksum protects those totals. An export's checkpoint is signed by its exporter, since no block proves it.
- With one gateway, the archive's [second copy](bugs/archive-is-not-repaired.md) exceeds the size, and needs free space.
- Damage that a prefix file of 0.5.0 had before the upgrade is found only if it changes the height or the hash.
- Until its first launch, a directory of 0.5.0 can be copied only from the end of a stored prefix. The command names the heights that it leaves out.
