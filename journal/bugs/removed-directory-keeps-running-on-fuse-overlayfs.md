# On fuse-overlayfs, a removed network kept running

**Found by:** the model tester `outside`.

**Symptom:** It confirmed writes after `rm -rf DIR`, and `down` could not find it.

**Cause:** The supervisor waited for the pid file's link count to reach 0.

**Fix:** It checks whether the paths of its lock files still name their inodes.

**Cost:** None.

**Tests:** `test_removed_directory_keeps_running_on_fuse_overlayfs`.
