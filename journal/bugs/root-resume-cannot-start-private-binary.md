# Root could not resume a user's network with a binary of mode 0700

- **Found by:** the model tester `disks`.
- **Symptom:** "cannot start the process: Permission denied". Release 0.3.0 did not have this bug.
- **Cause:** The supervisor took the owner's user id before it executed the nodes.
- **Fix:** A node is executed as root, and takes the owner's id before it opens a file.
- **Cost:** Such a supervisor forks instead of using `posix_spawn`.
- **Tests:** `test_root_resume_cannot_start_private_binary`.
