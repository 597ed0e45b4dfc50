# How a command finds its own network, and no other

## Problem

Release 0.1.0 trusted `network.json` and the pid in `supervisor.lock`. Three failures followed. A stopped network's port
passed to another, which took the writes. A copy of a running directory controlled the original. `down` in another PID
namespace killed the process that had the supervisor's number there.

## Options

None was measured; each was accepted or rejected by a counterexample.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which server answers | Each request names an `instance_id`, and any other server answers 421. | Comparing the network id once, at attach: the port can change hands between two requests, and copies share the id. |
| What an instance is | A hash of the network id, the directory's inode and, for `--from`, a random number. | A random id per launch: a client could not outlive `down` and `up`. The device number as well: it changes between restarts of a container. The inode alone: a temporary directory often gets that of the one just removed. |
| A copy of a running directory | The client compares the directory's inode with the stored one. | No header can help, since the copy has every value that the original has. Testing the lock is exact, but Node.js has no `flock`. The stored path differs between containers that share a volume. |
| Whom `down` signals | `F_GETLK` on `supervisor.pid`, for which the kernel translates the pid. If the holder is in another namespace, `down` removes the file, which the supervisor notices within a second. | A stored pid with a namespace id: it is stale while another process briefly holds the lock. A socket or FIFO in the directory: it breaks `shutil.copytree` and artifact uploads. A second lock on `supervisor.lock`: on NFS the two kinds conflict. |
| Orphaned temporary directories | A name prefix, and a `flock` on the directory itself. Each launch removes those that nobody has locked. | A marker file: a kill before it is written, or during the removal, leaves a directory that is never collected. |

Known gap: a copy on another file system that happens to have the same inode number, such as a Btrfs snapshot, is not detected.

## Copies with `--from`

The first version made the copy durable with one `syncfs`. On a machine that was compiling, `up --from` of 55 MiB took 21.9 s,
because it waited for everybody's dirty pages. Syncing only the copied files, on 8 threads, took 1.1 to 1.5 s, where a plain
resume took 0.9 to 1.3 s (3 runs each). Temporary copies are not synced.
