# Without `supervisor.lock`, `down` stopped nothing

**Found by:** the model testers `operator` and `core`.

**Symptom:** After the file was deleted, or replaced by `export`, `down` reported success while the network ran.

**Cause:** `down` looked only at that file, which was also missing from the paths that `export` refuses.

**Fix:** `down` also consults the pid file and the lock on the directory. The supervisor stops if either file is removed or
replaced, and `export` refuses the path.

**Cost:** Deleting `supervisor.lock` stops the network.

**Tests:** `test_replaced_lock_file_defeats_down`, `down_and_up_wait_for_a_network_without_its_lock_files`.
