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
| **Renaming an empty file in its own subdirectory** | Chosen. For `cp` and `tar`, only microseconds lie between that listing and the file. `cp` leaves the later name, `rsync --delete` creates a file with a new creation time, and the rename is also a [fence](bugs/superseded-network-issues-lost-receipts.md). |

These were compared on paper. One difficulty remained: `cp` may reach the subdirectory after the logs, and its name is then of a record from during the copy. Refusing that would have refused about every
second `cp -a` under load, which the manual promises to restore. The copy's own creation times show the order, so `--from` ignores the names if a log was created before their directory. `rsync` goes by name, and creates it first.

`rsync` opens the file long after it has listed it. With 31 validators under load, it missed the name in 2 of 4 copies and exited with 24. `--from` then only warns that the copy is not proven complete.

### The cost of the rename

`bench --rate 20000 --duration 12s` with 100 validators on ext4, in three alternating runs. The network and the load shared 4 cores, and other work kept the machine's load near 100 on 32 cores.

| | Without the rename | With it |
|---|---|---|
| p50 of a receipt | 40.2, 41.5 and 45.2 ms | 40.9, 40.1 and 45.7 ms |
| p99 | 60.3, 55.9 and 75.6 ms | 52.0, 57.0 and 70.9 ms |
| The gateway's cores | 0.22, 0.24 and 0.23 | 0.24, 0.20 and 0.24 |

The difference is below the noise. A Python loop that renamed such a file 50 times a second beside those runs took 63 to 74 µs at the median, and 0.6 ms at most.
That is 0.2% of a receipt's latency and 0.4% of a core.

## What remains

Without creation times, a file that `rsync --delete` has created again differs from the original only in its inode number. Comparing that would refuse killed networks after a remount,
which renumbers the inodes on those same file systems, and ext4 gives the new file the number of the one just deleted. So the launch gives the file a second hard link there, and the restored one has none.
It relies on that only if the file system has reported two links. `rsync -H` restores the link too, and then no attribute differs that a remount or `chown` does not also change.
That case of `test_copy_over_killed_original_without_creation_times_is_refused` is the expected failure.

The snapshot of a whole machine's file system keeps the marker. If no machine with later blocks answers at its start, it equals a machine that was switched off at that moment, in every byte and every message.
A launch that refused it would refuse each resume without all machines.

A directory that only 0.4.0 or an earlier release has run has no marker. Its `network.json` shows that it was running and is elsewhere now, but so does that of a killed network after a move or a
remount, which has to open. This page had concluded that the two have equal bytes. For 0.4.0 that was wrong, and [its copies are now refused](bugs/running-copy-of-release-0-4-0-starts.md).
Releases up to 0.3.0 wrote nothing at a kill, so there a running copy equals a network that was killed at that moment and then moved. `test_running_copy_of_earlier_release_is_refused` is the expected failure.
