# `down` on a hard-linked copy stopped the original

**Found by:** the model tester `operator`.

**Symptom:** After `cp -al`, `down` on the copy ended the original's processes.

**Cause:** The copy shares the inodes of the lock files, and so their locks.

**Fix:** `supervisor.lock` contains the inode number of the directory for which it is held. `up` on such a copy also
appended to the original's logs, so a launch now gives each linked file its own inode.

**Rejected:** Comparing `directory_inode`: it is null on several machines, and absent during a first launch.

**Cost:** The first launch after `cp -al` copies the logs.

**Tests:** `test_down_on_hard_linked_copy_stops_original`, `down_on_a_copy_of_links_leaves_the_original_running`,
`hard_linked_copy_changes_no_data_of_the_original`.
