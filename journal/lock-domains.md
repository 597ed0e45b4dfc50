# When a free lock proves nothing

## Problem

Release 0.4.0 took a free `flock` on `supervisor.lock` as proof that no process used a directory. Two mounts of one directory need not
share locks: bindfs does not, and it is reported of Docker Desktop's shared directories. Through the second mount, `up` started a second
network on the same logs, confirmed records were lost, and the audit passed. `status` called the directory a copy and advised `up`,
`down` reported a running network as stopped, and a launch with a shared `TMPDIR` deleted a running network's directory.

The hard part is the other requirement: a directory that was killed or lost power must start with plain `up`, also after a remount.
Its files equal those of a running network.

**Invariant: a process takes a directory for unused only on positive evidence.** That is a free lock in the holder's own lock domain, a lease
that its holder has removed, or a lease that was watched and has expired.

## Options

Each was accepted or rejected by a counterexample.

| Option | Result |
|---|---|
| Refuse an unclean directory whose device number has changed | Safe, but refuses crash recovery after a reboot or a remount. |
| Ask the control URL in `network.json` | A container's loopback is not the host's. And a copy has the same URL and token, so the original would answer for it. |
| Test whether locks work on this file system | They do work, within each mount. No test from one side can see the other. |
| A time in the lease, or its modification time | Needs no wait, but compares the clocks of a host and a virtual machine, which differ after a suspension. |
| A challenge file that the supervisor deletes | No idle writes, but `audit` and `--from` would have to write to their source. |
| A counter that every launch watches | Safe, but each restart after SIGKILL would wait for the expiry. |
| **A counter, watched only from another lock domain** | Chosen. The usual restart waits for nothing. |

The domain is a hash of the boot id and the directory's device number. Equal values mean one superblock of one kernel, and so one lock
table. A device number is reused only after an unmount, which ends the earlier holder's access. The inode number is left out: with it,
every copy on the same file system would wait for an expiry, although the locks are decisive there.

The renewal opens, compares, writes and closes the file, because NFS and FUSE publish a write at its close. It needs no new block, so a full disk
does not stop it, and it has its own thread, because the main thread waits for fsyncs. That thread would make each growth of the descriptor table wait for an RCU
grace period, so the table is reserved first.

`O_EXCL` decides between two launches on a released directory. It cannot decide between two that both replace an expired lease, so a holder that finds another's
line exits at once, and a takeover waits four renewals before it changes anything.

## Frozen holders

No observer can tell a frozen virtual machine from a dead one. The first version only made the old supervisor exit when it continued. But its nodes continue at the same moment,
with descriptors of the logs and their old offsets. So a takeover also gives each node's files new inodes, with the code that separates hard links. That costs one copy of the logs after a power loss or a
remount of a killed network. In `test_frozen_network_cannot_change_its_successors_logs`, the old nodes of 0.4.0 overwrite their successors' logs.

What remains is a receipt that the old nodes issue before their supervisor notices, for a record that is only in the replaced files. Preventing it would take a check of the shared file
after every fsync, and a process can still freeze between that check and its vote. It is a limit in the manual.

## Temporary directories

Their launcher uses them before and after the supervisor, and a launch must not wait 10 s for each orphan of the last boot. So the name has the domain.
A directory of another domain is removed only when neither it nor its lease has changed for two days, which exceeds any error of a time zone.

## Who asks

`up`, `run`, `--from`, `down`, `audit` and `export` all ask `lock::is_running`. `status`, `fault` and `adopt-gateway` read the descriptor, which accepts another mount
if the lease is renewed. `init` needs an empty directory, and never consulted a lock. Tests: `tests/regressions/test_lock_domains.py`.

## Reboots

On real machines, every `join` after a power loss took 11.3 to 11.8 s to start: the lease's 10 s, the takeover's 1 s and the copy of the logs.
0.3.0 had a first receipt after 1.4 s. Two causes each sufficed: a reboot changes the boot id, and the lease was never synced, so it came back empty.

Two kernels cannot mount one ext4 or XFS disk. So if the holder and the observer both see the directory on such a disk, they share its locks or the holder is dead,
and all such disks now form one domain. A host that exports its disk still differs from its client, which sees NFS, FUSE or 9p. 9p passes on the server's file system type, so a block device is required too.
Btrfs, ZFS and overlays have none, and still wait. The lease's thread syncs the file once, beside the launch.
