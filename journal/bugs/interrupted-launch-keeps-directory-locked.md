# An interrupted `up` exited before its supervisor

- **Found by:** the model tester `operators`. 0.3.0 has it too.
- **Symptom:** `up` got SIGTERM during a resume on a slow disk, and exited. The next `up` failed with "a network is already running".
- **Cause:** Before ready, `up` and `run` dropped the launch without waiting. The supervisor notices that only after it has prepared the directory.
- **Fix:** Both wait for its exit, for up to the 30 s of `down`.
- **Cost:** A signal during a long copy or alignment takes that long to end the command.
- **Limit:** After those 30 s, or a SIGKILL of the launcher, the supervisor can still have the lock. Run `down` first.
- **Test:** `test_interrupted_launch_keeps_directory_locked`.
