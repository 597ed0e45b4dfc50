# `down` left the network running on a failed file system

- **Found by** a model tester.
- **Symptom.** After a shutdown of ext4, `down` failed with an I/O error for `supervisor.lock`, and all processes kept running.
- **Cause.** `down` found the supervisor only through the directory.
- **Fix.** A supervisor's working directory is its data directory, and the kernel gives `/proc/PID/cwd` without the file system. If the lock cannot be read, `down` signals the supervisor with that path in its own mount namespace.
  It still exits with 1, since it cannot read whether the network has other machines.
- **Rejected.** A supervisor that stops by itself once its lock has been unreadable for some time. A passing error of NFS would then end a network that nobody had asked to stop, and `down` would still fail before that time.
- **Cost.** None. From another container, `down` cannot reach such a network.
- **Test.** `test_down_on_failed_file_system_leaves_processes`.
