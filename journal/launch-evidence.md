# What a launch knows of the log's end

## The problem

Testers forked the log, or started it again, in five ways that had one cause. Each launch took its knowledge of the last confirmed block from files that a
restore rolls back together with the logs, or from machines that were as empty as its own.

**Invariant: no launch serves or extends a log that lacks a confirmed record.** It learns the log's end from something that the copy cannot have taken with it, and otherwise waits or refuses.

| Directory | Evidence |
|---|---|
| Empty, on a machine that joins | [`rendezvous.json`](bugs/resume-on-empty-machines-restarts-log.md) |
| A copy of a machine | The logs of the other machines |
| A copy of a running network | A file name that changes with each receipt |
| An older log of one validator | [Its previous process, and the other logs' certificates](bugs/older-validator-log-bypasses-fault-limit.md) |

## Copies of machines

A quorum has voted for each certified block, so at most `f` validators lack it without a rollback. If more than `f` validators of copies lack it, the copies are refused. If at most `f` do,
every quorum has a validator with the block, and the copies start as a rollback that counts toward `f`.

| Option | Result |
|---|---|
| Ask the gateways' machines, as 0.5.0 did | With the default placement, the copy asks itself. |
| Ask all machines, but only from a copy with over `f` validators | Three backups of four equal machines each pass, and form a quorum. |
| Each machine stores the others' launch counts | Exact also for the snapshot of a file system, but not for one of a running machine. It cannot tell a harmless restore of all machines from a partial one without the logs. Rejected on paper. |
| Compare the committed heights | Built first. It passed 2 of 3 new tests by chance: only the leader has the last commit when the machines stop, so the witness reported a height that the backups had. |
| Compare the certified heights | A long orphaned branch is higher than the chain, and its voters drop it, which would refuse intact machines. |
| **Compare the highest certificate's rank with each last vote, and the heights and confirmed hashes too** | Chosen. The last vote only grows. |
| Make the validators of a copy that is behind abstain | A validator that merely lagged at the backup would abstain too, and beside a wiped one end the network. They count as rolled back instead. |
| Make every start wait for all machines | It would cover each snapshot of a file system, but no network could resume while one machine is down. |

A machine answers from logs that it has read after the asking supervisor started. The first version kept its first reading, which is stale for a machine that has run for long.

## Copies of a running network

`rsync` skips a file with the same size and second, and `cp` overwrites files in place. Both keep the marker. So the evidence has to change with each receipt, in a way that they can neither skip nor undo.

| Option | Result |
|---|---|
| A symbolic link whose target is the block | `rsync` copies it. But a restore replaces it just as the gateway does, so it shows none, and a dangling link fails `scp -r` and Python's `copytree`. |
| The size of `receipt.bin` | `rsync` copies it, but a restore in place rolls it back. |
| An extended attribute per block | NFS and older tmpfs have none. |
| Renaming the marker itself | It is listed before any log is read, which would make it exact. But under load it is gone when `cp` reaches it, and `rm -rf` of a running network would fail on the new name. |
| **Renaming an empty file in its own subdirectory** | Chosen. Only microseconds lie between that listing and the file. `cp` leaves the later name, `rsync --delete` creates a file with a new creation time, and the rename is also a [fence](bugs/superseded-network-issues-lost-receipts.md). |

These were compared on paper. One difficulty remained: `cp` may reach the subdirectory after the logs, and its name is then of a record from during the copy. Refusing that would have refused about every
second `cp -a` under load, which the manual promises to restore. The copy's own creation times show the order, so `--from` ignores the names if a log was created before their directory. `rsync` goes by name, and creates it first.

## What remains

The snapshot of a whole machine's file system keeps the marker. If no machine with later blocks answers at its start, it equals a machine that was switched off at that moment, in every byte and every message.
A launch that refused it would refuse each resume without all machines.

A directory that only 0.4.0 or an earlier release has run has no marker. Its `network.json` shows that it was running and is elsewhere now, but so does that of a killed network after a move or a
remount, which has to open. If the logs are consistent and have the block of `receipt.bin`, the two have equal bytes. `test_running_copy_of_earlier_release_is_refused` is the expected failure.
