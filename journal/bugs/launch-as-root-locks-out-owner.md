# One launch as root locked the owner out

**Found by:** the model tester `access`.

**Symptom:** After root had resumed the image's `/data`, its own user could no longer start the network.

**Cause:** Root's launch replaced `history.json` and other files with its own, of mode 0600.

**Fix:** The supervisor first takes the effective ids of the user who owns the directory and its history.

**Rejected:** `chown` at the stop, which a killed supervisor skips.

**Cost:** Such a network has only its owner's permissions, also for ports below 1024. A directory that is already affected
needs `chown -R`.

**Tests:** `test_launch_as_root_locks_out_owner`.
