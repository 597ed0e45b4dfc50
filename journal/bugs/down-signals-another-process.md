# `down` on a failed file system signaled another process

- **Found by** a model tester.
- **Symptom.** It stopped a healthy network whose directory the failed mount covered. Under `unshare --pid` without `--mount-proc`, it sent SIGTERM to an unrelated process.
  It missed the network on a disconnected FUSE mount, if a lookup of the directory had failed or `--data-dir` had a symbolic link or `..`.
- **Cause.** [The search in `/proc`](down-on-failed-file-system-leaves-processes.md) took the text of a path for a directory's identity, and the pids of `/proc` for those of its own PID namespace. On such a mount `realpath` fails, and a failed lookup makes the kernel append ` (deleted)` to the path.
- **Fix.** `down` opens the longest prefix of the path that `O_PATH` can open. That gives the canonical path and the mount's id, which the supervisor's working directory must have too, with or without that suffix.
  If `/proc/self` is not the caller's pid, `down` does not search, and `run` does not look for its marker variable.
- **Rejected.** Comparing device and inode numbers: `stat` fails on a failed file system.
- **Cost.** With another namespace's `/proc`, `down` cannot stop a network on a failed file system.
- **Tests.** `test_process_identity.py`.
