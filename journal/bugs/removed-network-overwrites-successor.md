# A removed network overwrote its successor's files

**Found by:** the model tester `operator`.

**Symptom:** After `rm -rf DIR` and a new `up` or a restore, the old supervisor wrote its `network.json` and `history.json`
into the new directory, whose audit then failed permanently.

**Cause:** All writes went by path, and the final one checked only that some `supervisor.lock` existed there.

**Fix:** The supervisor enters its directory before it locks it, each node enters its own, and all their paths start at
`/proc/self/cwd`. For `rm -rf DIR/*`, the supervisor also checks before each change that the lock or pid file is still its
inode, and a new `up` waits on a lock on the directory itself.

**Rejected:** An exclusive lock on the directory as the only lock: any user who can read the directory could block `up` and
`down`. It is consulted only while `supervisor.lock` is missing.

**Cost:** Messages must expand `/proc/self/cwd`; some log lines keep it. Two `stat` calls per pass of the supervisor's loop.

**Tests:** `test_removed_network_overwrites_successor`, `removed_network_changes_no_file_of_a_restored_backup`.
