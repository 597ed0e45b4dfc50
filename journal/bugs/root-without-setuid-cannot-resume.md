# Root without capabilities could not resume its own network

- **Found by:** a model that tested release 0.4.0.
- **Symptom:** On a mount that reports one owner for all files, the second launch failed with "cannot switch to user 1000".
- **Cause:** The files seemed to be another user's, and `--cap-drop ALL` forbids the switch.
- **Fix:** If the switch fails, the launch creates a temporary file. It continues if that file has the network's owner anyway.
- **Rejected:** Ignoring the failure would [lock a real owner out](launch-as-root-locks-out-owner.md).
- **Test:** `test_root_without_setuid_cannot_resume`, `test_root_without_setuid_keeps_the_files_of_another_owner`.
