# `down` reported a running 0.1.0 network as stopped

- **Found by:** the model tester `lifecycle`.
- **Symptom:** It exited with 0, and the network kept confirming writes.
- **Cause:** 0.1.0 writes its pid to `supervisor.lock`, which was read as another directory's inode number.
- **Fix:** Only a number with a line end is an inode number.
- **Cost:** None.
- **Tests:** `test_down_reports_running_old_release_stopped`.
