# Snapshots instead of raw copies

## The problem

Up to 0.4.0, the backup of a network was a copy of its directory, and a launch repaired whatever it found. A copy of a running network has logs from different
moments, so the launch completed the shorter logs and dropped blocks whose shards too few had. Dropping is right in such a copy and a loss anywhere else, and the
files of the two cases can be equal. The launch therefore guessed, from a robust futex in `liveness.bin`, the boot id, two inode identities and a file that the user could create.

Each fix of that guess led to another report. Seven were open, and these three lost confirmed records:

- [A second `rsync`](bugs/second-rsync-skips-validator-logs.md) skipped logs that had changed in place. `up` exited with 0 and had 5 of 10 records.
- A copy from a file system that had failed without a reboot counted as a running network's, so `up` could drop confirmed blocks.
- After a restore of only the validators' machine, a gateway gave position 0 a second receipt. `test_partial_restore_confirms_positions_again` shows it on 0.4.0.

## The decision

**A launch drops no block, and starts no copy that it cannot prove complete.**

| Operation | What it does |
|---|---|
| `up` | Only reads the logs. It starts them as they are, or refuses. |
| `snapshot` | Runs the audit, which already proves that it covers every earlier receipt, and writes the audited chain with each payload once. |
| `--from FILE` | Encodes every validator's shards into a new directory, and gives all of them one voting state. |
| `--from DIR` | Does the same from the longest chain in the source's logs. It fails if the source proves a loss, and says if it cannot prove that there is none. |

Since a restore writes a new directory, no rule has to decide whether a change of the user's files is safe. An interrupted restore is removed and repeated.

## Recognizing a copy

The content cannot show that a copy is complete: the backup of the `rsync` case equals the network at an earlier time. So a directory without a clean stop starts only in place.

The first four options were rejected on paper.

| Option | Why it was rejected or chosen |
|---|---|
| The directory's inode number and creation time, as first planned | On fuse-overlayfs the number changes at a remount, and FUSE may report no creation time, so a killed container would not start again. A restore over the directory keeps both. |
| The change time of `genesis.json` | It survives a remount, but not `chown -R`, which container platforms run on volumes. `rsync` skips the unchanged file in a restore. |
| A number in each log, raised before a node starts without one, to recognize the later log that a restore leaves | It needs a new log format and a durable write before each such start. [An earlier attempt](bugs/restore-keeps-log-of-wiped-node.md) at such a write blocked `heal` on a full disk. |
| A file with a new name at each launch, where two such files show a restore | `rsync --delete` leaves one. And a crash between creating the new file and removing the old one leaves two. |
| **An empty marker file with a new name at each launch and stop, whose metadata `history.json` stores** | Chosen. Every copy and every restore has to create the file again, because the original has removed it. Further markers mean nothing, so no crash gives a false answer. |

The marker is the original if its change time is equal, which survives a remount, or its inode number and creation time, which survive `chown`. One test serves four purposes:

- A copy without a clean stop is refused.
- A copy in which a node that had no log at the stop now has the longest is refused. This replaces the log numbers, and the list of wiped nodes that a kill used to lose.
- A copy gets a new instance id. The id is now stored, since the inode number that it derived from changed at a remount. The handshake compares it, so an embedded client of the abandoned history cannot connect.
- A copied machine with more than `f` validators starts no node until each gateway's machine has listed its confirmations, and the logs have them.

The plan had closed the partial restore by offering snapshots. That alone left the raw restore possible, with its second receipts, hence the last rule.
A single query at the launch is not enough either: the machine that knows the later receipts may be the one that is down.

## What the plan had missed

- **A machine's directory from `init --from` is also its replacement.** With a stored voting state, a replacement would have been an undetected rollback to the snapshot.
  Those logs therefore have none. A first start derives it from the last certificate, and a replacement finds it missing and recovers.
- **A commit proof is not enough for `--from DIR`.** After a kill, the last confirmed block can be certified with no proof in any log. The restore keeps every block up to the highest certificate.
- **A warning is not enough for `--from DIR`.** The first version restored the longest prefix of any directory. The test with six of seven logs rolled back in place then started with 5 of 20 records.
  Now only a running network's copy may be cut, since only there a missing shard proves nothing.
- **Completing logs in place was unnecessary.** `test_kill_after_rollback_and_wipe_loses_records` passes without it, because the fault limit keeps the lost validators within `f`.
- **One commit frame at the end of a restored log** would make each replay hold all blocks in memory. The restore writes one per 128 blocks.
- **The preset `app-suite` asked for rounds on demand**, which a periodic genesis contradicts, so the manual's seeded fixture did not start. A preset's beacon mode now yields to genesis, as its epoch length did.

## Measurements

One million records of `wildgate bench` (20,000 a second, 100 validators, 1,566 heights), a release build, four cores of an AMD EPYC, and a warm page cache.
Other work kept the machine's load near 75 on 32 cores, so the times are upper bounds.

| | Result | Goal |
|---|---|---|
| Size of the snapshot | 61 MB, 11% of the directory's 549 MB | A fifth |
| `snapshot` | 1.21, 1.29 and 1.68 s in one series; 1.65 to 1.80 s in a later one | 1 s: missed |
| `audit` alone, alternating with the first series | 1.09, 1.12 and 1.16 s | |

| `up --detach` until ready, three alternating runs | 0.4.0 | `--from DIR` | `--from FILE` |
|---|---|---|---|
| A new network | 1.1 to 1.4 s | 1.1 to 1.6 s without `--from` | |
| 1,001 records | 1.1 to 1.7 s | 1.2 to 1.9 s | 1.4 to 1.8 s |
| One million records | 2.1 to 2.5 s | 3.6 to 4.3 s | 3.8 to 4.2 s |

A snapshot takes 3.4 s of CPU time, and nine tenths of that is the audit, so four cores need at least 0.85 s. SHA-256 has a quarter of the samples; pairings, and
parsing the records, have most of the rest. Copying the payloads without decoding them might meet the goal, but would save a network that fails its audit. That was not built.

A large `--from DIR` is 1.7 s slower than the file copy was, since it encodes and verifies every batch. Keeping the copy for clean sources would have kept two mechanisms.
The snapshot reads the payloads a second time instead of receiving them from the audit's pass, which costs about 0.1 s and leaves the audit with one hook.

## What remains

- An incomplete copy that overwrites its killed original in place keeps the marker's inode, and looks like that original at an earlier time.
- Without creation times, a restored marker that gets its former inode number counts as the original. The checks of the logs still apply.
- A copy of a directory of 0.4.0 or earlier has no marker, and is judged by its logs alone.
- A batch whose shards are not one codeword cannot be encoded again, so `snapshot` fails for it. No released writer produces one.

`test_every_start_has_every_earlier_receipt_or_is_refused` is the property test. Under `chaos`, its seed selects the order in which the files are copied and the moment of the stop or kill.
